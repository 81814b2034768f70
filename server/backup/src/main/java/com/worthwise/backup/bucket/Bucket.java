package com.worthwise.backup.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.protocol.message.WitnessRecord;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import io.micrometer.core.instrument.Counter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes the objects of one backup, within one scope of tasks. A missing or damaged object fails as REJECTED, with
 * its URL. A failure of the storage is retried for a few seconds, and then fails as UNAVAILABLE.
 *
 * @param executor computes checksums and parses
 */
public record Bucket(URI url, ObjectStore store, Tasks tasks, Executor executor, Counter uploadedBytes) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Bucket.class);
    private static final int MAX_ATTEMPT_COUNT = 6;
    /** Bounds all attempts of a request, since a hung mount has no timeout. It leaves a retry after one timeout of S3. */
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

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

    /**
     * Fails as REJECTED if the store replaces an existing object, so that a deposed coordinator or a second cluster could overwrite
     * a manifest or a claim. It creates one empty data object twice. Retention deletes that if this call cannot.
     */
    public CompletableFuture<Boolean> requireConditionalWrites(long sequence) {
        String name = ObjectNames.getDataName(ObjectReference.newBuilder()
                .setSequence(sequence)
                .setObjectId(tasks.generateId())
                .build());
        Supplier<CompletableFuture<Boolean>> createProbe = () -> callStore(
                () -> store.createObject(name, ObjectCodec.encodeObject(ObjectCodec.FORMAT_VERSION, ByteString.EMPTY)));
        return createProbe
                .get()
                .thenCompose(created -> created ? createProbe.get() : CompletableFuture.completedFuture(false))
                .thenCompose(replaced -> deleteObjects(List.of(name)).handle((_, _) -> replaced))
                .thenApply(replaced -> {
                    if (replaced) {
                        throw Tasks.createRejection("the server of " + url + " ignores If-None-Match: it has replaced "
                                + store.getPath(name) + ". Upgrade it, or set backup.url to another server");
                    }
                    return true;
                });
    }

    public <M> CompletableFuture<M> readObject(ObjectReference reference, Parser<M> parser) {
        return readMessage(
                ObjectNames.getDataName(reference),
                parser,
                object -> object.size() == reference.getSizeBytes()
                        && ObjectCodec.getChecksum(object) == reference.getChecksum());
    }

    /** Fails as REJECTED if the object of {@code reference} is missing. It does not read the content. */
    public CompletableFuture<?> requireObject(ObjectReference reference) {
        String name = ObjectNames.getDataName(reference);
        return callStore(() -> store.hasObject(name)).thenAccept(exists -> {
            if (!exists) {
                throw createMissingError(name);
            }
        });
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
                        getLocation(name), "it is not a whole manifest with sequence=" + sequence);
            }
            return manifest;
        });
    }

    /** Returns the default instance if there is no manifest. */
    public CompletableFuture<BackupManifest> readNewestManifest() {
        return findNewestSequence(ObjectNames.MANIFEST_PREFIX)
                .thenCompose(sequence -> sequence == 0
                        ? CompletableFuture.completedFuture(BackupManifest.getDefaultInstance())
                        : readManifest(sequence));
    }

    /** Writes {@code record} unless its sequence is taken. Only a later read tells whether it is in effect. */
    public CompletableFuture<?> offerWitness(WitnessRecord record) {
        return createObject(
                ObjectNames.getWitnessName(record.getSequence()),
                ObjectCodec.encodeObject(ObjectCodec.FORMAT_VERSION, record.toByteString()));
    }

    /** Records that a running node has read the claim of {@code timelineId}, in an empty data object that retention deletes. */
    public CompletableFuture<?> acknowledgeClaim(long timelineId) {
        return createObject(
                getAcknowledgmentName(timelineId),
                ObjectCodec.encodeObject(ObjectCodec.FORMAT_VERSION, ByteString.EMPTY));
    }

    public CompletableFuture<Boolean> isClaimAcknowledged(long timelineId) {
        return callStore(() -> store.hasObject(getAcknowledgmentName(timelineId)));
    }

    private static String getAcknowledgmentName(long timelineId) {
        return ObjectNames.getDataName(ObjectReference.newBuilder()
                .setObjectId(timelineId & Long.MAX_VALUE)
                .build());
    }

    /** Returns the default instance if there is no witness record. */
    public CompletableFuture<WitnessRecord> readNewestWitness() {
        return findNewestSequence(ObjectNames.WITNESS_PREFIX)
                .thenCompose(sequence -> sequence == 0
                        ? CompletableFuture.completedFuture(WitnessRecord.getDefaultInstance())
                        : readWitnessAfter(WitnessRecord.newBuilder()
                                .setSequence(sequence - 1)
                                .build()));
    }

    /**
     * Returns the last record that follows {@code known}, or {@code known}. A damaged record has only its sequence, so that the
     * owner of the backup or a take-over can write the next one.
     */
    public CompletableFuture<WitnessRecord> readWitnessAfter(WitnessRecord known) {
        long sequence = known.getSequence() + 1;
        String name = ObjectNames.getWitnessName(sequence);
        return callStore(() -> store.readObject(name))
                .thenCompose(found -> found.isEmpty()
                        ? CompletableFuture.completedFuture(known)
                        : runOnExecutor(() -> ObjectCodec.decodeObject(
                                        found.get(), WitnessRecord.parser(), getLocation(name)))
                                .exceptionally(failure -> {
                                    LOGGER.warn("ignoring a witness record: {}", Tasks.describeFailure(failure));
                                    return WitnessRecord.getDefaultInstance();
                                })
                                .thenCompose(record -> readWitnessAfter(
                                        record.toBuilder().setSequence(sequence).build())));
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

    private RpcException createMissingError(String name) {
        return Tasks.createRejection("object " + getLocation(name) + " is missing");
    }

    private String getLocation(String name) {
        return url + "/" + store.getPath(name);
    }

    /** Returns 0 if {@code prefix} has no object. */
    private CompletableFuture<Long> findNewestSequence(String prefix) {
        return listNames(prefix, "", LISTED_MANIFEST_COUNT)
                .thenApply(names -> names.stream()
                        .filter(ObjectNames::isBackupObject)
                        .findFirst()
                        .map(ObjectNames::parseSequence)
                        .orElse(0L));
    }

    private CompletableFuture<?> createObject(String name, ByteString object) {
        return callStore(() -> store.createObject(name, object)).thenRun(() -> uploadedBytes.increment(object.size()));
    }

    private <M> CompletableFuture<M> readMessage(String name, Parser<M> parser, Predicate<ByteString> isExpected) {
        String location = getLocation(name);
        return callStore(() -> store.readObject(name))
                .thenCompose(found -> runOnExecutor(() -> {
                    ByteString object = found.orElseThrow(() -> createMissingError(name));
                    M message = ObjectCodec.decodeObject(object, parser, location);
                    if (!isExpected.test(object)) {
                        throw ObjectCodec.createDamageError(location, "it has the content of another object");
                    }
                    return message;
                }));
    }

    private <T> CompletableFuture<T> callStore(Supplier<CompletableFuture<T>> request) {
        return tasks.<T>runWithTimeout(url.toString(), TIMEOUT, () -> tasks.retryStep(MAX_ATTEMPT_COUNT, request))
                .exceptionally(failure -> {
                    throw Futures.unwrapFailure(failure) instanceof UncheckedIOException cause
                            ? new RpcException(RpcStatus.UNAVAILABLE, String.valueOf(cause.getMessage()))
                            : RpcException.fromFailure(failure);
                });
    }
}
