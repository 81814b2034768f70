package com.worthwise.backup.bucket;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.ObjectIndex;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.protocol.message.RestoreState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Operations on {@link ObjectChain}s. Whenever the last 16 references of a chain have one level, an index object replaces
 * them, so a manifest grows with the logarithm of the number of objects.
 */
public final class Chains {
    private static final int INDEX_REFERENCE_COUNT = 16;

    private static final int LOOKUP_CONCURRENCY = 4;

    private Chains() {}

    /** Returns true if {@code chains}, in key order, hold every key exactly once. */
    public static boolean coversAllKeys(List<ObjectChain> chains) {
        ByteString nextKey = ByteString.EMPTY;
        for (int index = 0; index < chains.size(); index++) {
            KeyRange range = chains.get(index).getRange();
            if (!range.getStartKey().equals(nextKey) || (index > 0 && nextKey.isEmpty())) {
                return false;
            }
            nextKey = range.getEndKey();
        }
        return !chains.isEmpty() && nextKey.isEmpty();
    }

    /** Returns the parts of {@code chains} inside {@code range}. */
    public static List<ObjectChain> selectRange(Collection<ObjectChain> chains, KeyRange range) {
        return chains.stream()
                .filter(chain -> KeyRanges.isOverlapping(chain.getRange(), range))
                .map(chain -> chain.toBuilder()
                        .setRange(KeyRanges.intersectRanges(chain.getRange(), range))
                        .build())
                .toList();
    }

    /** Returns those of the vector {@code chains} that hold vectors of {@code embedder}. */
    public static List<ObjectChain> selectEmbedder(List<ObjectChain> chains, String embedder) {
        return chains.stream()
                .filter(chain -> chain.getEmbedder().equals(embedder))
                .toList();
    }

    /** Returns the fences inside the range of {@code chain}, which a split can have reduced. */
    public static List<RestoreState.WorkspaceFence> listFences(ObjectChain chain) {
        return chain.getFencesList().stream()
                .filter(fence -> KeyRanges.containsKey(chain.getRange(), fence.getWorkspaceKey()))
                .toList();
    }

    public static long findHighestVersion(List<ObjectChain> chains) {
        return chains.stream().mapToLong(ObjectChain::getVersion).max().orElse(0);
    }

    public static long sumBytes(List<ObjectChain> chains) {
        return chains.stream().mapToLong(ObjectChain::getTotalBytes).sum();
    }

    /** Returns the references in {@code manifest} itself. */
    public static List<ObjectReference> listRoots(BackupManifest manifest) {
        return Stream.concat(
                        manifest.hasWorkspaceLimits()
                                ? Stream.of(manifest.getApiKeys(), manifest.getWorkspaceLimits())
                                : Stream.of(manifest.getApiKeys()),
                        Stream.concat(manifest.getPartitionsList().stream(), manifest.getVectorsList().stream())
                                .flatMap(chain -> chain.getObjectsList().stream()))
                .distinct()
                .toList();
    }

    /** Appends {@code object} to {@code objects}, and writes the index objects that are then due. */
    public static CompletableFuture<Boolean> appendObject(
            Bucket bucket, List<ObjectReference> objects, ObjectReference object) {
        objects.add(object);
        List<ObjectReference> last =
                objects.subList(Math.max(0, objects.size() - INDEX_REFERENCE_COUNT), objects.size());
        if (last.size() < INDEX_REFERENCE_COUNT || last.getFirst().getLevel() != object.getLevel()) {
            return CompletableFuture.completedFuture(true);
        }
        ByteString index = ObjectIndex.newBuilder().addAllObjects(last).build().toByteString();
        last.clear();
        return bucket.writeObject(object.getSequence(), index)
                .thenCompose(written -> appendObject(
                        bucket,
                        objects,
                        written.toBuilder()
                                .setLevel(object.getLevel() + 1)
                                .setThroughVersion(object.getThroughVersion())
                                .build()));
    }

    /** Fails as REJECTED if one of the objects of {@link #listDataObjects} is missing. */
    public static CompletableFuture<Boolean> requireObjects(
            Bucket bucket, List<ObjectReference> roots, Predicate<ObjectReference> filter) {
        return listDataObjects(bucket, roots, filter)
                .thenCompose(objects -> bucket.tasks().runForEach(objects, LOOKUP_CONCURRENCY, bucket::requireObject));
    }

    /** Returns the data objects under {@code roots} in order. It skips each reference, of any level, that fails {@code filter}. */
    public static CompletableFuture<List<ObjectReference>> listDataObjects(
            Bucket bucket, List<ObjectReference> roots, Predicate<ObjectReference> filter) {
        List<ObjectReference> dataObjects = new ArrayList<>();
        return bucket.tasks()
                .runForEach(
                        roots.stream().filter(filter).toList(),
                        1,
                        object -> object.getLevel() == 0
                                ? CompletableFuture.completedFuture(dataObjects.add(object))
                                : bucket.readObject(object, ObjectIndex.parser())
                                        .thenCompose(index -> listDataObjects(bucket, index.getObjectsList(), filter))
                                        .thenApply(dataObjects::addAll))
                .thenApply(_ -> dataObjects);
    }
}
