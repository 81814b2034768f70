package com.worthwise.client;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.worthwise.client.ApiRequest.Effect;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.WriteOperation;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Divides operations into batch requests, sends those in order, and resends the operations for which that is safe. */
final class BatchWriter {
    private static final int MAX_OPERATION_COUNT = 1000;
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final int MIN_BATCH_BYTES = 64 << 10;

    record BatchResponse(List<BatchResult> results) {}

    record RestoreOperation(
            String op, boolean overwrite, @JsonUnwrapped DocumentRecord record) {}

    private static final class Entry {
        final String workspaceId;
        final String documentId;
        final byte[] json;
        final boolean idempotent;
        boolean mayHaveApplied;

        @Nullable
        Long ifDeletedVersion;

        @Nullable
        BatchResult result;

        Entry(WriteOperation operation) {
            workspaceId = operation.workspaceId();
            documentId = operation.documentId();
            json = Json.encodeValue(operation);
            idempotent = operation.isIdempotent();
        }

        Entry(DocumentRecord record, boolean overwrite) {
            workspaceId = Objects.requireNonNull(record.workspaceId(), "workspaceId of a record");
            documentId = record.documentId();
            json = Json.encodeValue(new RestoreOperation("restore", overwrite, record));
            idempotent = false;
        }
    }

    private final GatewayPool gateways;
    /** Falls when a proxy refuses a request as too large. */
    private final AtomicLong maxBatchBytes = new AtomicLong(MAX_BATCH_BYTES);

    BatchWriter(GatewayPool gateways) {
        this.gateways = gateways;
    }

    List<BatchResult> writeOperations(List<WriteOperation> operations) {
        return writeEntries(operations.stream().map(Entry::new).iterator());
    }

    List<BatchResult> restoreRecords(List<DocumentRecord> records, boolean overwrite) {
        return writeEntries(
                records.stream().map(record -> new Entry(record, overwrite)).iterator());
    }

    private List<BatchResult> writeEntries(Iterator<Entry> entries) {
        List<BatchResult> results = new ArrayList<>();
        List<Entry> batch = new ArrayList<>();
        long batchBytes = 0;
        while (entries.hasNext()) {
            Entry entry = entries.next();
            if (batch.size() == MAX_OPERATION_COUNT || batchBytes + entry.json.length > maxBatchBytes.get()) {
                results.addAll(sendBatch(batch));
                batch.clear();
                batchBytes = 0;
            }
            batch.add(entry);
            batchBytes += entry.json.length;
        }
        results.addAll(sendBatch(batch));
        return results;
    }

    private List<BatchResult> sendBatch(List<Entry> batch) {
        addDeletionConditions(batch);
        sendWithRetries(batch);
        return batch.stream().map(entry -> Objects.requireNonNull(entry.result)).toList();
    }

    private void sendWithRetries(List<Entry> batch) {
        Backoff backoff = gateways.createBackoff();
        List<Entry> pending = batch;
        while (!pending.isEmpty()) {
            GatewayPool.Attempt<BatchResponse> attempt = gateways.sendOnce(buildRequest(pending), BatchResponse.class);
            if (attempt.problem() != null && attempt.problem().status() == 413 && pending.size() > 1) {
                long refusedBytes =
                        pending.stream().mapToLong(entry -> entry.json.length).sum();
                maxBatchBytes.accumulateAndGet(Math.max(MIN_BATCH_BYTES, refusedBytes / 2), Math::min);
                sendWithRetries(pending.subList(0, pending.size() / 2));
                sendWithRetries(pending.subList(pending.size() / 2, pending.size()));
                break;
            }
            pending = recordResults(pending, extractResults(attempt, pending.size()));
            if (correctDeletionConditions(pending)) {
                continue;
            }
            if (pending.isEmpty()
                    || attempt.isCertificateRejected()
                    || !backoff.sleepBeforeRetry(attempt.retryAfter())) {
                break;
            }
        }
    }

    /** All operations of a workspace get the same condition, so that its refusal cannot reorder them. */
    private void addDeletionConditions(List<Entry> batch) {
        Map<String, Long> versions = new HashMap<>();
        for (Entry entry : batch) {
            if (entry.idempotent) {
                versions.computeIfAbsent(entry.workspaceId, gateways.getDeletedVersions()::getVersion);
            }
        }
        batch.forEach(entry -> entry.ifDeletedVersion = versions.get(entry.workspaceId));
    }

    /** Returns true if a condition changed. That of an entry with an unknown outcome never does. */
    private boolean correctDeletionConditions(List<Entry> entries) {
        boolean corrected = false;
        for (Entry entry : entries) {
            if (entry.ifDeletedVersion != null && entry.result != null) {
                long sentVersion = entry.ifDeletedVersion;
                entry.ifDeletedVersion = gateways.getDeletedVersions()
                        .correctVersion(entry.workspaceId, sentVersion, entry.result.toProblem());
                corrected |= entry.ifDeletedVersion != sentVersion;
            }
        }
        return corrected;
    }

    private static List<BatchResult> extractResults(GatewayPool.Attempt<BatchResponse> attempt, int operationCount) {
        BatchResponse response = attempt.value();
        if (response != null && response.results() != null && response.results().size() == operationCount) {
            return response.results();
        }
        Problem problem = attempt.problem() != null
                ? attempt.problem()
                : Problem.ofUnknownOutcome("the response does not have " + operationCount + " results", false);
        return Collections.nCopies(operationCount, BatchResult.ofProblem(problem));
    }

    /** Returns the entries to resend. None of them precedes a finished operation on the same document. */
    private static List<Entry> recordResults(List<Entry> entries, List<BatchResult> results) {
        List<Entry> resends = new ArrayList<>();
        Set<List<String>> finishedDocuments = new HashSet<>();
        for (int index = entries.size() - 1; index >= 0; index--) {
            Entry entry = entries.get(index);
            BatchResult result = results.get(index);
            List<String> document = List.of(entry.workspaceId, entry.documentId);
            if (result.isAcknowledged()) {
                entry.result = result;
                finishedDocuments.add(document);
                continue;
            }
            Problem problem = result.toProblem();
            entry.result =
                    entry.mayHaveApplied ? BatchResult.ofProblem(GatewayPool.describeFailedResend(problem)) : result;
            entry.mayHaveApplied |= problem.isOutcomeUnknown();
            Effect effect = entry.idempotent ? Effect.IDEMPOTENT_WRITE : Effect.WRITE;
            boolean outdated = !entry.mayHaveApplied && problem.code().equals(DeletedVersions.WORKSPACE_REOPENED);
            if ((outdated || GatewayPool.isRetrySafe(problem, effect)) && !finishedDocuments.contains(document)) {
                resends.add(entry);
            } else {
                finishedDocuments.add(document);
            }
        }
        return resends.reversed();
    }

    private static ApiRequest buildRequest(List<Entry> entries) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes("{\"operations\":[".getBytes(StandardCharsets.UTF_8));
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            String opening =
                    entry.ifDeletedVersion == null ? "{" : "{\"if_deleted_version\":" + entry.ifDeletedVersion + ",";
            body.writeBytes(opening.getBytes(StandardCharsets.UTF_8));
            body.write(entry.json, 1, entry.json.length - 1);
            body.write(index < entries.size() - 1 ? ',' : ']');
        }
        body.write('}');
        return new ApiRequest("POST", "/v1/batch", body.toByteArray(), null, Effect.WRITE, Duration.ZERO);
    }
}
