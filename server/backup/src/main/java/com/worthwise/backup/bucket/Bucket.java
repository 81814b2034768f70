package com.worthwise.backup.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import io.micrometer.core.instrument.Counter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads and writes the objects of one backup, within one scope of tasks. A missing or damaged object fails as REJECTED, with
 * its URL. A failure of the storage is retried for a few seconds, and then fails as UNAVAILABLE.
 *
 * @param executor computes checksums and parses
 */
public record Bucket(URI url, ObjectStore store, Tasks tasks, Executor executor, Counter uploadedBytes) {
    private static final int MAX_ATTEMPT_COUNT = 6;

    /** A listing takes this many names to find the newest manifest among foreign files. */
    private static final int LISTED_MANIFEST_COUNT = 16;

    /** Writes the serialized {@code message} as a new data object. */
    public CompletableFuture<ObjectReference> writeObject(long sequence, ByteString message) {
        ObjectReference.Builder reference =
                ObjectReference.newBuilder().setSequence(sequence).setObjectId(tasks.generateId());
        return runOnExecutor(() -> ObjectCodec.encodeObject(ObjectCodec.FORMAT_VERSION, message))
                .thenCompose(object -> {
                    ObjectReference result = reference
                            .setSizeBytes(object.size())
                            .setChecksum(ObjectCodec.getChecksum(object))
                            .build();
                    // The ID is random, so an existing object is from an attempt whose response was lost.
                    return createObject(ObjectNames.getDataName(result), object).thenApply(_ -> result);
                });
    }

    public <M> CompletableFuture<M> readObject(ObjectReference reference, Parser<M> parser) {
        return readMessage(
                ObjectNames.getDataName(reference),
                parser,
                object -> object.size() == reference.getSizeBytes()
                        && ObjectCodec.getChecksum(object) == reference.getChecksum());
    }

    /** Writes {@code manifest} unless its sequence is taken. Only {@link #readNewestManifest} tells whether it is in effect. */
    public CompletableFuture<?> offerManifest(BackupManifest manifest) {
        return createObject(
                ObjectNames.getManifestName(manifest.getSequence()),
                ObjectCodec.encodeObject(ObjectCodec.FORMAT_VERSION, manifest.toByteString()));
    }

    public CompletableFuture<BackupManifest> readManifest(long sequence) {
        String name = ObjectNames.getManifestName(sequence);
        return readMessage(name, BackupManifest.parser(), _ -> true).thenApply(manifest -> {
            if (manifest.getSequence() != sequence || !Chains.coversAllKeys(manifest.getPartitionsList())) {
                throw ObjectCodec.createDamageError(
                        url + "/" + name, "it is not a whole manifest with sequence=" + sequence);
            }
            return manifest;
        });
    }

    /** Returns the default instance if there is no manifest. */
    public CompletableFuture<BackupManifest> readNewestManifest() {
        return listNames(ObjectNames.MANIFEST_PREFIX, "", LISTED_MANIFEST_COUNT)
                .thenCompose(names -> names.stream()
                        .filter(ObjectNames::isBackupObject)
                        .findFirst()
                        .map(name -> readManifest(ObjectNames.parseManifestSequence(name)))
                        .orElseGet(() -> CompletableFuture.completedFuture(BackupManifest.getDefaultInstance())));
    }

    public CompletableFuture<List<String>> listNames(String prefix, String afterName, int maxCount) {
        return callStore(() -> store.listNames(prefix, afterName, maxCount));
    }

    public CompletableFuture<Boolean> deleteObjects(List<String> names) {
        return callStore(() -> store.deleteObjects(names).thenApply(_ -> true));
    }

    /** Runs {@code computation}, which may block, on the executor. */
    public <T> CompletableFuture<T> runOnExecutor(Supplier<T> computation) {
        return tasks.runStep(() -> CompletableFuture.supplyAsync(computation, executor));
    }

    private CompletableFuture<?> createObject(String name, ByteString object) {
        return callStore(() -> store.createObject(name, object)).thenRun(() -> uploadedBytes.increment(object.size()));
    }

    private <M> CompletableFuture<M> readMessage(String name, Parser<M> parser, Predicate<ByteString> isExpected) {
        String location = url + "/" + name;
        return callStore(() -> store.readObject(name))
                .thenCompose(found -> runOnExecutor(() -> {
                    ByteString object =
                            found.orElseThrow(() -> Tasks.createRejection("object " + location + " is missing"));
                    M message = ObjectCodec.decodeObject(object, parser, location);
                    if (!isExpected.test(object)) {
                        throw ObjectCodec.createDamageError(location, "it has the content of another object");
                    }
                    return message;
                }));
    }

    private <T> CompletableFuture<T> callStore(Supplier<CompletableFuture<T>> request) {
        return tasks.<T>retryStep(MAX_ATTEMPT_COUNT, request).exceptionally(failure -> {
            throw Futures.unwrapFailure(failure) instanceof UncheckedIOException cause
                    ? new RpcException(RpcStatus.UNAVAILABLE, String.valueOf(cause.getMessage()))
                    : RpcException.fromFailure(failure);
        });
    }
}
