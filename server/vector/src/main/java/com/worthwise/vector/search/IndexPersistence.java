package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.Codebook;
import com.worthwise.index.CodebookTrainer;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.GetCodebookResponse;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds or trains the codebook of one index, and stores it for as long as erasure allows. A centroid
 * can equal a removed vector. Methods run on the replica's loop, except for {@link #getVersion}.
 */
final class IndexPersistence {
    private final SearchContext context;
    private final ReplicaHandle replica;
    private final CodebookStore codebooks;
    private final ByteString workspaceKey;

    /** The newest codebook. It is stored if and only if it is storable. */
    private volatile @Nullable CodebookVersion version;

    /** False only if no vector was removed since the newest codebook began to be sampled. */
    private boolean mayHaveRemovedVectors = true;

    /** True if the newest codebook, which may still be in training, may derive from erased vectors. */
    private boolean erased;

    private boolean training;

    IndexPersistence(SearchContext context, ReplicaHandle replica, CodebookStore codebooks, ByteString workspaceKey) {
        this.context = context;
        this.replica = replica;
        this.codebooks = codebooks;
        this.workspaceKey = workspaceKey;
    }

    @Nullable
    CodebookVersion getVersion() {
        return version;
    }

    /** Returns true if an erasure requires another codebook. */
    boolean isErased() {
        return erased;
    }

    void recordDocumentChange() {
        mayHaveRemovedVectors = true;
    }

    /** Uses the stored codebook, else a peer's, else trains one. Each must suit about {@code chunkCount} chunks. */
    void findCodebook(IndexBuilder builder, long chunkCount, BiConsumer<Codebook, AssignmentSource> onResult) {
        builder.computeValue(() -> parseCodebook(codebooks.readCodebook(workspaceKey), chunkCount), stored -> {
            if (stored == null) {
                fetchCodebook(builder, chunkCount, onResult);
            } else {
                version = erased ? stored.withIntactAt(CodebookVersion.NOT_STORABLE) : stored;
                onResult.accept(stored.codebook(), AssignmentSource.NONE);
            }
        });
    }

    /** Trains a codebook for {@code growthFactor} times the {@code chunkCount} chunks that the workspace has. */
    void trainCodebook(IndexBuilder builder, long chunkCount, int growthFactor, Consumer<Codebook> onResult) {
        mayHaveRemovedVectors = false;
        erased = false;
        training = true;
        long startMillis = context.clock().getWallClockMillis();
        builder.trainCodebook(
                new CodebookTrainer(context.codec(), chunkCount, growthFactor),
                codebook -> builder.computeValue(() -> new CodebookVersion(codebook, startMillis), trained -> {
                    context.metrics().indexTrainings.increment();
                    training = false;
                    replaceCodebook(trained, !erased);
                    onResult.accept(codebook);
                }));
    }

    /** Returns true if the stored rows must be deleted because of removed vectors. */
    boolean eraseCodebook() {
        erased |= mayHaveRemovedVectors;
        CodebookVersion current = version;
        if (current == null || !current.isStorable()) {
            return true;
        }
        if (erased || training) {
            version = current.withIntactAt(CodebookVersion.NOT_STORABLE);
            return true;
        }
        CodebookVersion renewed = current.withIntactAt(context.clock().getWallClockMillis());
        version = renewed;
        codebooks.writeHeader(workspaceKey, renewed);
        return false;
    }

    private void fetchCodebook(IndexBuilder builder, long chunkCount, BiConsumer<Codebook, AssignmentSource> onResult) {
        new PeerIndexes(replica, context.transport(), workspaceKey)
                .fetchCodebook((response, source) ->
                        builder.computeValue(() -> parseCodebook(response, chunkCount), fetched -> {
                            if (fetched == null) {
                                trainCodebook(
                                        builder,
                                        chunkCount,
                                        GrowthTracker.estimateFirstGrowthFactor(chunkCount),
                                        trained -> onResult.accept(trained, AssignmentSource.NONE));
                            } else {
                                replaceCodebook(
                                        fetched, !erased && fetched.isStorable() && codebooks.acceptsPeerCodebooks());

                                onResult.accept(fetched.codebook(), source);
                            }
                        }));
    }

    private void replaceCodebook(CodebookVersion replacement, boolean storable) {
        version = storable ? replacement : replacement.withIntactAt(CodebookVersion.NOT_STORABLE);
        if (storable) {
            codebooks.writeCodebook(workspaceKey, replacement);
        }
    }

    private @Nullable CodebookVersion parseCodebook(GetCodebookResponse response, long chunkCount) {
        Codebook codebook =
                Codebook.fromBytes(context.codec(), response.getCodebook().asReadOnlyByteBuffer());
        // A replica should serve soon, so a codebook that the workspace has just outgrown is renewed after the load.
        return codebook != null && (codebook.suitsEntryCount(chunkCount) || codebook.suitsEntryCount(chunkCount / 2))
                ? new CodebookVersion(codebook, response.getIntactAtMillis())
                : null;
    }
}
