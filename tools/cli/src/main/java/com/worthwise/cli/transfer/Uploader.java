package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.WriteOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
    /** For an unavailable cluster or an unknown outcome. Each attempt includes the client's own retries. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private static final Duration RESEND_DELAY = Duration.ofSeconds(1);
    /** Statuses that every later record would get too. */
    private static final Set<Integer> FATAL_STATUSES = Set.of(401, 403, 404, 410, 503);

    private final WorthwiseClient client;
    private final String workspaceId;
    private final ImportReport report;
    private final List<BlockingQueue<ImportRecord>> queues = new ArrayList<>();
    private final List<Thread> workers = new ArrayList<>();
    private final Semaphore bufferKib = new Semaphore(MAX_BUFFERED_KIB);
    private volatile @Nullable String abortReason;

    Uploader(WorthwiseClient client, String workspaceId, int workerCount, ImportReport report) {
        this.client = client;
        this.workspaceId = workspaceId;
        this.report = report;
        for (int index = 0; index < workerCount; index++) {
            BlockingQueue<ImportRecord> queue = new LinkedBlockingQueue<>();
            queues.add(queue);
            workers.add(Thread.ofPlatform().daemon().name("import-" + index).start(() -> runWorker(queue)));
        }
    }

    /** Throws {@link CommandException} once the import cannot continue. */
    void submitRecord(ImportRecord record) {
        bufferKib.acquireUninterruptibly(computeWeightKib(record));
        throwIfAborted();
        queues.get(Math.floorMod(record.documentId().hashCode(), queues.size())).add(record);
    }

    /** Returns when every submitted record has an outcome. */
    void waitUntilWritten() throws InterruptedException {
        bufferKib.acquire(MAX_BUFFERED_KIB);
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
                writeRecords(batch);
                bufferKib.release(
                        batch.stream().mapToInt(Uploader::computeWeightKib).sum());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException | Error e) {
            abortReason = e instanceof CommandException ? e.getMessage() : e.toString();
            bufferKib.release(MAX_BUFFERED_KIB);
        }
    }

    private static List<ImportRecord> takeBatch(BlockingQueue<ImportRecord> queue) throws InterruptedException {
        List<ImportRecord> batch = new ArrayList<>(List.of(queue.take()));
        Set<String> documentIds = new HashSet<>(Set.of(batch.getFirst().documentId()));
        for (ImportRecord next = queue.peek();
                next != null && batch.size() < MAX_BATCH_SIZE && documentIds.add(next.documentId());
                next = queue.peek()) {
            batch.add(queue.remove());
        }
        return batch;
    }

    /** A put replaces the whole document, so resending it has the effect of running the import again. */
    private void writeRecords(List<ImportRecord> records) throws InterruptedException {
        int attemptCount = 1;
        for (List<ImportRecord> pending = records; !pending.isEmpty(); ) {
            List<BatchResult> results = client.writeBatch(pending.stream()
                    .map(record -> WriteOperation.put(workspaceId, record.documentId(), record.fields()))
                    .toList());
            List<ImportRecord> resends = new ArrayList<>();
            // One malformed record can invalidate a whole request, so records with one common error are sent alone.
            boolean sharedError = results.size() > 1
                    && results.stream().distinct().count() == 1
                    && results.getFirst().status() == 400;
            for (int index = 0; index < results.size(); index++) {
                BatchResult result = results.get(index);
                if (sharedError) {
                    writeRecords(List.of(pending.get(index)));
                } else if (result.status() == 429 || (result.status() >= 500 && attemptCount < MAX_ATTEMPT_COUNT)) {
                    resends.add(pending.get(index));
                    report.showProgress(", waiting: " + result.code());
                } else {
                    recordResult(pending.get(index), result);
                }
            }
            // A full backlog drains by itself, so 429 is retried without a limit.
            attemptCount = results.stream().anyMatch(result -> result.status() >= 500) ? attemptCount + 1 : 1;
            pending = resends;
            if (!pending.isEmpty()) {
                Thread.sleep(RESEND_DELAY);
            }
        }
    }

    private void recordResult(ImportRecord record, BatchResult result) {
        if (result.isAcknowledged()) {
            report.recordSuccess(record, result.version());
            return;
        }
        String reason = result.detail() + " (" + result.status() + " " + result.code() + ")";
        if (FATAL_STATUSES.contains(result.status())) {
            throw new CommandException(reason);
        }
        report.recordFailure(record.location(), reason);
    }

    private static int computeWeightKib(ImportRecord record) {
        return (int) Math.min(MAX_BUFFERED_KIB, 1 + record.inputSize() / 1024);
    }
}
