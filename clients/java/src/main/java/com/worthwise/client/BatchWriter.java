package com.worthwise.client;

import com.worthwise.client.ApiRequest.Effect;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.WriteOperation;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Divides operations into batch requests, sends those in order, and resends the operations for which that is safe. */
final class BatchWriter {
    private static final int MAX_OPERATION_COUNT = 1000;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    record BatchResponse(List<BatchResult> results) {}

    private static final class Entry {
        final WriteOperation operation;
        final byte[] json;
        boolean mayHaveApplied;

        @Nullable
        BatchResult result;

        Entry(WriteOperation operation) {
            this.operation = operation;
            json = Json.encodeValue(operation);
        }
    }

    private final GatewayPool gateways;

    BatchWriter(GatewayPool gateways) {
        this.gateways = gateways;
    }

    List<BatchResult> writeOperations(List<WriteOperation> operations) {
        List<BatchResult> results = new ArrayList<>(operations.size());
        List<Entry> batch = new ArrayList<>();
        long batchBytes = 0;
        for (WriteOperation operation : operations) {
            Entry entry = new Entry(operation);
            if (batch.size() == MAX_OPERATION_COUNT || batchBytes + entry.json.length > MAX_BATCH_BYTES) {
                results.addAll(sendWithRetries(batch));
                batch.clear();
                batchBytes = 0;
            }
            batch.add(entry);
            batchBytes += entry.json.length;
        }
        results.addAll(sendWithRetries(batch));
        return results;
    }

    private List<BatchResult> sendWithRetries(List<Entry> batch) {
        Backoff backoff = gateways.createBackoff();
        List<Entry> pending = batch;
        while (!pending.isEmpty()) {
            GatewayPool.Attempt<BatchResponse> attempt = gateways.sendOnce(buildRequest(pending), BatchResponse.class);
            pending = recordResults(pending, extractResults(attempt, pending.size()));
            if (pending.isEmpty()
                    || attempt.isCertificateRejected()
                    || !backoff.sleepBeforeRetry(attempt.retryAfter())) {
                break;
            }
        }
        return batch.stream().map(entry -> Objects.requireNonNull(entry.result)).toList();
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
            List<String> document = List.of(entry.operation.workspaceId(), entry.operation.documentId());
            if (result.isAcknowledged()) {
                entry.result = result;
                finishedDocuments.add(document);
                continue;
            }
            Problem problem = result.toProblem();
            entry.result =
                    entry.mayHaveApplied ? BatchResult.ofProblem(GatewayPool.describeFailedResend(problem)) : result;
            entry.mayHaveApplied |= problem.isOutcomeUnknown();
            Effect effect = entry.operation.isIdempotent() ? Effect.IDEMPOTENT_WRITE : Effect.WRITE;
            if (GatewayPool.isRetrySafe(problem, effect) && !finishedDocuments.contains(document)) {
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
            body.writeBytes(entries.get(index).json);
            body.write(index < entries.size() - 1 ? ',' : ']');
        }
        body.write('}');
        return new ApiRequest("POST", "/v1/batch", body.toByteArray(), null, Effect.WRITE, Duration.ZERO);
    }
}
