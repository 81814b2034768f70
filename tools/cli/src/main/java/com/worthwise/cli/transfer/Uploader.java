package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Writes records in parallel batches. A document ID always maps to the same worker, and appears at most once in a batch,
 * so the last record of a document wins. One thread submits, and blocks while too much text is in flight.
 */
final class Uploader implements AutoCloseable {
    private static final int MAX_BATCH_SIZE = 200;
    private static final int MAX_BUFFERED_KIB = 64 << 10;

    private final RecordWriter writer;
    private final ImportReport report;
    private final List<BlockingQueue<ImportRecord>> queues = new ArrayList<>();
    private final List<Thread> workers = new ArrayList<>();
    private final Semaphore bufferKib = new Semaphore(MAX_BUFFERED_KIB);
    /** The type of the latest record of each workspace since the queues were last empty. */
    private final Map<String, Class<?>> recordTypesByWorkspaceId = new HashMap<>();

    private volatile @Nullable String abortReason;

    Uploader(RecordWriter writer, int workerCount, ImportReport report) {
        this.writer = writer;
        this.report = report;
        for (int index = 0; index < workerCount; index++) {
            BlockingQueue<ImportRecord> queue = new LinkedBlockingQueue<>();
            queues.add(queue);
            workers.add(Thread.ofPlatform().daemon().name("import-" + index).start(() -> runWorker(queue)));
        }
    }

    /** Throws {@link CommandException} once the import cannot continue. */
    void submitRecord(ImportRecord record) {
        // A workspace's own record is ordered against those of its documents, which other workers write.
        if (!recordTypesByWorkspaceId
                .getOrDefault(record.workspaceId(), record.getClass())
                .isInstance(record)) {
            waitUntilWritten();
        }
        recordTypesByWorkspaceId.put(record.workspaceId(), record.getClass());
        bufferKib.acquireUninterruptibly(computeWeightKib(record));
        throwIfAborted();
        queues.get(Math.floorMod(getKey(record).hashCode(), queues.size())).add(record);
    }

    /** Returns when every submitted record has an outcome. */
    void waitUntilWritten() {
        bufferKib.acquireUninterruptibly(MAX_BUFFERED_KIB);
        bufferKib.release(MAX_BUFFERED_KIB);
        recordTypesByWorkspaceId.clear();
        throwIfAborted();
    }

    @Override
    public void close() {
        workers.forEach(Thread::interrupt);
    }

    private void throwIfAborted() {
        if (abortReason != null) {
            throw new CommandException("the import stopped after "
                    + TerminalText.formatCount(report.getSummary().importedCount(), "document") + ": " + abortReason);
        }
    }

    private void runWorker(BlockingQueue<ImportRecord> queue) {
        try {
            while (abortReason == null) {
                List<ImportRecord> batch = takeBatch(queue);
                writer.writeRecords(batch);
                bufferKib.release(
                        batch.stream().mapToInt(Uploader::computeWeightKib).sum());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException | Error e) {
            abortReason =
                    e instanceof CommandException || e instanceof WorthwiseException ? e.getMessage() : e.toString();
            bufferKib.release(MAX_BUFFERED_KIB);
        }
    }

    private static List<ImportRecord> takeBatch(BlockingQueue<ImportRecord> queue) throws InterruptedException {
        List<ImportRecord> batch = new ArrayList<>(List.of(queue.take()));
        Set<List<String>> keys = new HashSet<>(Set.of(getKey(batch.getFirst())));
        for (ImportRecord next = queue.peek();
                next != null && batch.size() < MAX_BATCH_SIZE && keys.add(getKey(next));
                next = queue.peek()) {
            batch.add(queue.remove());
        }
        return batch;
    }

    private static List<String> getKey(ImportRecord record) {
        return record instanceof ImportRecord.OfDocument entry
                ? List.of(record.workspaceId(), entry.document().documentId())
                : List.of(record.workspaceId());
    }

    private static int computeWeightKib(ImportRecord record) {
        return (int) Math.min(MAX_BUFFERED_KIB, 1 + record.inputSize() / 1024);
    }
}
