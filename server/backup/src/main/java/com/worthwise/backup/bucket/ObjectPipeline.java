package com.worthwise.backup.bucket;

import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Passes data objects to a consumer in order, and reads the following ones meanwhile. */
public final class ObjectPipeline {
    private static final int MAX_READ_COUNT = 16;
    private static final long MAX_READ_BYTES = 3 << 20;

    private final Bucket bucket;
    private final List<ObjectReference> objects;
    private final Queue<CompletableFuture<DataObject>> reads = new ArrayDeque<>();
    private int consumedCount;
    private long readBytes;

    private ObjectPipeline(Bucket bucket, List<ObjectReference> objects) {
        this.bucket = bucket;
        this.objects = objects;
    }

    /** {@code progress} gets the size of each object that {@code consumer} has finished. */
    public static CompletableFuture<Boolean> consumeObjects(
            Bucket bucket,
            List<ObjectReference> objects,
            LongConsumer progress,
            Function<DataObject, CompletableFuture<?>> consumer) {
        ObjectPipeline pipeline = new ObjectPipeline(bucket, objects);
        return bucket.tasks()
                .runForEach(
                        objects,
                        1,
                        object -> pipeline.takeObject()
                                .thenCompose(consumer::apply)
                                .thenRun(() -> {
                                    pipeline.readBytes -= object.getSizeBytes();
                                    progress.accept(object.getSizeBytes());
                                }));
    }

    private CompletableFuture<DataObject> takeObject() {
        while (consumedCount + reads.size() < objects.size()
                && reads.size() < MAX_READ_COUNT
                && readBytes < MAX_READ_BYTES) {
            ObjectReference next = objects.get(consumedCount + reads.size());
            readBytes += next.getSizeBytes();
            reads.add(bucket.readObject(next, DataObject.parser()));
        }
        consumedCount++;
        return reads.remove();
    }
}
