package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.Codebook;
import com.worthwise.index.CodebookTrainer;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.GetCodebookResponse;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds or trains the codebook of one index, and stores it for as long as erasure allows. A centroid
 * can equal a removed vector. Methods run on the replica's loop, except for {@link #getVersion}.
 *
 * <p>The <i>change count</i> of a codebook is the number of document changes that preceded its sample.
 */
final class IndexPersistence {
    /** The change count of what was stored before the index began to count, or came from a peer. */
    static final long UNKNOWN_CHANGE_COUNT = -1;

    private final SearchContext context;
    private final ReplicaHandle replica;
    private final CodebookStore codebooks;
    private final ByteString workspaceKey;

    private final LongSupplier changeCounter;

    /** The newest codebook. It replaces a stored one only together with its checkpoint, so that a restart always finds one. */
    private volatile @Nullable CodebookVersion version;

    private long versionChangeCount = UNKNOWN_CHANGE_COUNT;
    private @Nullable CodebookVersion storedVersion;
    private long storedChangeCount = UNKNOWN_CHANGE_COUNT;
    /** That of the codebook in training, or else of the newest. */
    private long sampledChangeCount = UNKNOWN_CHANGE_COUNT;
    /** A codebook with a lower change count must be trained again. */
    private long requiredChangeCount = UNKNOWN_CHANGE_COUNT;
    /** A codebook with a lower change count must not be stored. */
    private long erasedChangeCount = UNKNOWN_CHANGE_COUNT;

    IndexPersistence(
            SearchContext context,
            ReplicaHandle replica,
            CodebookStore codebooks,
            ByteString workspaceKey,
            LongSupplier changeCounter) {
        this.context = context;
        this.replica = replica;
        this.codebooks = codebooks;
        this.workspaceKey = workspaceKey;
        this.changeCounter = changeCounter;
    }

    @Nullable
    CodebookVersion getVersion() {
        return version;
    }

    @Nullable
    CodebookVersion getStoredVersion() {
        return storedVersion;
    }

    long getStoredChangeCount() {
        return storedChangeCount;
    }

    /** Returns true if an erasure requires another codebook. */
    boolean isRenewalDue() {
        return sampledChangeCount < requiredChangeCount;
    }

    void requireRenewal(long changeCount) {
        requiredChangeCount = Math.max(requiredChangeCount, changeCount);
    }

    /** Uses the stored codebook, else a peer's, else trains one. Each must suit about {@code chunkCount} chunks. */
    void findCodebook(IndexBuilder builder, long chunkCount, BiConsumer<Codebook, AssignmentSource> onResult) {
        builder.computeValue(() -> parseCodebook(codebooks.readCodebook(workspaceKey), chunkCount), stored -> {
            if (stored == null) {
                fetchCodebook(builder, chunkCount, onResult);
            } else {
                boolean erased = erasedChangeCount > UNKNOWN_CHANGE_COUNT;
                version = erased ? stored.withIntactAt(CodebookVersion.NOT_STORABLE) : stored;
                storedVersion = erased ? null : stored;
                onResult.accept(stored.codebook(), AssignmentSource.NONE);
            }
        });
    }

    /** Trains a codebook for {@code growthFactor} times the {@code chunkCount} chunks that the workspace has. */
    void trainCodebook(IndexBuilder builder, long chunkCount, int growthFactor, Consumer<Codebook> onResult) {
        sampledChangeCount = changeCounter.getAsLong();
        long startMillis = context.clock().getWallClockMillis();
        builder.trainCodebook(
                new CodebookTrainer(context.codec(), chunkCount, growthFactor),
                codebook -> builder.computeValue(() -> new CodebookVersion(codebook, startMillis), trained -> {
                    context.metrics().indexTrainings.increment();
                    replaceCodebook(trained, true);
                    onResult.accept(codebook);
                }));
    }

    /** Stores the newest codebook if it is storable and not stored yet, and returns true then. */
    boolean storeCodebook() {
        CodebookVersion current = version;
        if (current == null || !current.isStorable() || current.equals(storedVersion)) {
            return false;
        }
        codebooks.writeCodebook(workspaceKey, current);
        storedVersion = current;
        storedChangeCount = versionChangeCount;
        return true;
    }

    /** Returns true if the stored rows must be deleted, because the first {@code changeCount} changes may have removed vectors of theirs. */
    boolean eraseCodebook(long changeCount) {
        requireRenewal(changeCount);
        erasedChangeCount = Math.max(erasedChangeCount, changeCount);
        CodebookVersion current = version;
        if (current != null && versionChangeCount < erasedChangeCount) {
            version = current.withIntactAt(CodebookVersion.NOT_STORABLE);
        }
        if (storedChangeCount < erasedChangeCount) {
            storedVersion = null;
            storedChangeCount = UNKNOWN_CHANGE_COUNT;
            return true;
        }
        if (current != null && current.equals(storedVersion) && storedChangeCount == changeCounter.getAsLong()) {
            CodebookVersion renewed = current.withIntactAt(context.clock().getWallClockMillis());
            version = renewed;
            storedVersion = renewed;
            codebooks.writeHeader(workspaceKey, renewed);
        }
        return false;
    }

    private void fetchCodebook(IndexBuilder builder, long chunkCount, BiConsumer<Codebook, AssignmentSource> onResult) {
        new PeerIndexes(replica, context, workspaceKey)
                .fetchCodebook((response, source) ->
                        builder.computeValue(() -> parseCodebook(response, chunkCount), fetched -> {
                            if (fetched == null) {
                                trainCodebook(
                                        builder,
                                        chunkCount,
                                        GrowthTracker.estimateFirstGrowthFactor(chunkCount),
                                        trained -> onResult.accept(trained, AssignmentSource.NONE));
                            } else {
                                replaceCodebook(fetched, fetched.isStorable() && codebooks.acceptsPeerCodebooks());

                                onResult.accept(fetched.codebook(), source);
                            }
                        }));
    }

    private void replaceCodebook(CodebookVersion replacement, boolean storable) {
        versionChangeCount = sampledChangeCount;
        version = storable && versionChangeCount >= erasedChangeCount
                ? replacement
                : replacement.withIntactAt(CodebookVersion.NOT_STORABLE);
        if (storedVersion == null) {
            storeCodebook();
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
