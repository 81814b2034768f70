package com.worthwise.client;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.worthwise.client.ApiRequest.Effect;
import com.worthwise.client.BatchEntry.DocumentKey;
import com.worthwise.client.DeletedVersions.Conditions;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.FeedOperation;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.RestoreOperation;
import com.worthwise.client.model.WriteOperation;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpTimeoutException;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides operations into batch requests, sends those in order, and resends the operations for which that is safe. */
final class BatchWriter {
    private static final int MAX_OPERATION_COUNT = 1000;

    record BatchResponse(List<BatchResult> results) {}

    record PinnedOperation(@JsonUnwrapped WriteOperation operation, long ifDeletedVersion) {}

    record TimedOperation(@JsonUnwrapped WriteOperation operation, long sourceTimeMs) {}

    private final GatewayPool gateways;
    private final BatchSizeLimit sizeLimit;
    private volatile boolean recordsOverwrites;

    BatchWriter(GatewayPool gateways) {
        this.gateways = gateways;
        sizeLimit = new BatchSizeLimit(gateways.getRequestTimeout());
    }

    List<BatchResult> writeOperations(List<WriteOperation> operations) {
        return writeEntries(operations.stream()
                .map(operation -> createEntry(operation, operation))
                .iterator());
    }

    /**
     * A gateway of release 0.2.0 refuses the field {@code source_time_ms}. So the operations have the stricter
     * {@code max_overwritten_version} 0 instead, until that fails one, which shows that the cluster knows the field.
     */
    List<BatchResult> tryOperations(List<FeedOperation> operations) {
        if (recordsOverwrites) {
            return tryOperations(operations, true);
        }
        List<BatchResult> results = new ArrayList<>(tryOperations(operations, false));
        Set<DocumentKey> overwrittenKeys = IntStream.range(0, operations.size())
                .filter(index -> DeletedVersions.DOCUMENT_OVERWRITTEN.equals(
                        results.get(index).code()))
                .mapToObj(index -> createKey(operations.get(index).operation()))
                .collect(Collectors.toSet());
        if (!overwrittenKeys.isEmpty()) {
            recordsOverwrites = true;
            List<Integer> indexes = IntStream.range(0, operations.size())
                    .filter(index -> !results.get(index).isAcknowledged()
                            && overwrittenKeys.contains(
                                    createKey(operations.get(index).operation())))
                    .boxed()
                    .toList();
            Iterator<BatchResult> resends = tryOperations(
                            indexes.stream().map(operations::get).toList(), true)
                    .iterator();
            indexes.forEach(index -> results.set(index, resends.next()));
        }
        return results;
    }

    private List<BatchResult> tryOperations(List<FeedOperation> operations, boolean sendsSourceTimes) {
        return writeEntries(operations.stream()
                .map(fed -> {
                    BatchEntry entry = createEntry(
                            fed.operation(),
                            sendsSourceTimes && fed.sourceTimeMs() != null
                                    ? new TimedOperation(fed.operation(), fed.sourceTimeMs())
                                    : fed.operation());
                    entry.returnsRefusals = true;
                    entry.omitsOverwrittenVersion = sendsSourceTimes;
                    entry.conditions = new Conditions(fed.ifDeletedVersion(), 0);
                    return entry;
                })
                .iterator());
    }

    List<BatchResult> writeOperations(List<WriteOperation> operations, long ifDeletedVersion) {
        return writeEntries(operations.stream()
                .map(operation -> new BatchEntry(
                        createKey(operation), new PinnedOperation(operation, ifDeletedVersion), false, false))
                .iterator());
    }

    List<BatchResult> restoreRecords(List<RestoreOperation> operations) {
        return writeEntries(operations.stream()
                .map(operation -> new BatchEntry(
                        new DocumentKey(
                                Objects.requireNonNullElse(operation.record().workspaceId(), ""),
                                operation.record().documentId()),
                        operation,
                        false,
                        false))
                .iterator());
    }

    private static BatchEntry createEntry(WriteOperation operation, Object body) {
        return new BatchEntry(createKey(operation), body, operation.isIdempotent(), operation.storesSourceVersion());
    }

    private static DocumentKey createKey(WriteOperation operation) {
        return new DocumentKey(operation.workspaceId(), operation.documentId());
    }

    private List<BatchResult> writeEntries(Iterator<BatchEntry> entries) {
        UnsettledDocuments unsettled = new UnsettledDocuments();
        List<BatchResult> results = new ArrayList<>();
        List<BatchEntry> batch = new ArrayList<>();
        long batchBytes = 0;
        while (entries.hasNext()) {
            BatchEntry entry = entries.next();
            if (batch.size() == MAX_OPERATION_COUNT || batchBytes + entry.json.length > sizeLimit.getMaxBytes()) {
                results.addAll(sendBatch(batch, unsettled));
                batch.clear();
                batchBytes = 0;
            }
            batch.add(entry);
            batchBytes += entry.json.length;
        }
        results.addAll(sendBatch(batch, unsettled));
        return results;
    }

    private List<BatchResult> sendBatch(List<BatchEntry> batch, UnsettledDocuments unsettled) {
        List<BatchEntry> encoded =
                batch.stream().filter(entry -> entry.result == null).toList();
        addDeletionConditions(
                encoded.stream().filter(entry -> !entry.returnsRefusals).toList());
        sendWithRetries(encoded, unsettled);
        return batch.stream().map(entry -> Objects.requireNonNull(entry.result)).toList();
    }

    /** {@code unsettled} describes the operations before {@code batch}, and on return those of {@code batch} too. */
    private void sendWithRetries(List<BatchEntry> batch, UnsettledDocuments unsettled) {
        Backoff backoff = gateways.createBackoff();
        List<BatchEntry> pending = new ArrayList<>(batch);
        pending.removeIf(unsettled::refuseIfUnsafe);
        while (!pending.isEmpty()) {
            long requestBytes =
                    pending.stream().mapToLong(entry -> entry.json.length).sum();
            long startNanos = System.nanoTime();
            GatewayPool.Attempt<BatchResponse> attempt =
                    gateways.sendOnce(buildRequest(pending), BatchResponse.class, backoff);
            Problem problem = attempt.problem();
            if (problem == null) {
                sizeLimit.recordSuccess(requestBytes, Duration.ofNanos(System.nanoTime() - startNanos));
            } else if (attempt.cause() instanceof HttpTimeoutException) {
                sizeLimit.recordTimeout(requestBytes);
            } else if (problem.status() == 413) {
                sizeLimit.recordTooLarge(requestBytes);
            }
            // Either refusal of a whole request can be caused by one operation.
            if (problem != null
                    && (problem.status() == 413 || problem.code().equals(BatchEntry.INVALID_REQUEST))
                    && pending.size() > 1) {
                sendWithRetries(pending.subList(0, pending.size() / 2), unsettled);
                sendWithRetries(pending.subList(pending.size() / 2, pending.size()), unsettled);
                break;
            }
            pending = recordResults(pending, extractResults(attempt, pending.size()));
            if (batch.getFirst().returnsRefusals && (problem == null || problem.status() < 500)) {
                break;
            }
            if (correctDeletionConditions(pending)) {
                continue;
            }
            if (pending.isEmpty()
                    || attempt.isCertificateRejected()
                    || !backoff.sleepBeforeRetry(attempt.retryAfter())) {
                break;
            }
        }
        batch.forEach(unsettled::addIfUnsettled);
    }

    /** All operations of a workspace get the same condition, so that its refusal cannot reorder them. */
    private void addDeletionConditions(List<BatchEntry> batch) {
        Map<String, Conditions> versions = new HashMap<>();
        for (BatchEntry entry : batch) {
            if (entry.idempotent) {
                versions.computeIfAbsent(entry.key.workspaceId(), gateways.getDeletedVersions()::getConditions);
            }
        }
        batch.forEach(entry -> entry.conditions = versions.get(entry.key.workspaceId()));
    }

    /** Returns true if a condition changed. That of an entry with an unknown outcome never does. */
    private boolean correctDeletionConditions(List<BatchEntry> entries) {
        Map<String, Conditions> correctedVersions = new HashMap<>();
        for (BatchEntry entry : entries) {
            if (entry.conditions != null && entry.result != null) {
                Conditions corrected = gateways.getDeletedVersions()
                        .correctConditions(entry.key.workspaceId(), entry.conditions, entry.result.toProblem());
                if (!corrected.equals(entry.conditions)) {
                    correctedVersions.put(entry.key.workspaceId(), corrected);
                }
            }
        }
        for (BatchEntry entry : entries) {
            if (!entry.mayHaveApplied && correctedVersions.containsKey(entry.key.workspaceId())) {
                entry.conditions = correctedVersions.get(entry.key.workspaceId());
            }
        }
        return !correctedVersions.isEmpty();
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

    /** Returns the entries to resend. Only source versions let one follow a later operation on its document. */
    private static List<BatchEntry> recordResults(List<BatchEntry> entries, List<BatchResult> results) {
        UnsettledDocuments unsettled = new UnsettledDocuments();
        Map<DocumentKey, Set<BatchEntry>> resendsByKey = new HashMap<>();
        for (int index = 0; index < entries.size(); index++) {
            BatchEntry entry = entries.get(index);
            BatchResult result = results.get(index);
            entry.recordResult(result);
            if (!result.isAcknowledged()
                    && !unsettled.refuseIfUnsafe(entry)
                    && isResendable(entry, result.toProblem(), resendsByKey.containsKey(entry.key))) {
                resendsByKey.computeIfAbsent(entry.key, _ -> new HashSet<>()).add(entry);
            } else if (result.isAcknowledged() || entry.mayHaveApplied) {
                Set<BatchEntry> earlierResends = resendsByKey.get(entry.key);
                if (earlierResends != null) {
                    earlierResends.removeIf(earlier -> !(earlier.hasSourceVersion && entry.hasSourceVersion));
                }
            }
            unsettled.addIfUnsettled(entry);
        }
        return entries.stream()
                .filter(entry -> resendsByKey.getOrDefault(entry.key, Set.of()).contains(entry))
                .toList();
    }

    /** @param followsResend whether an earlier operation on the document is resent, which may create it */
    private static boolean isResendable(BatchEntry entry, Problem problem, boolean followsResend) {
        return GatewayPool.isRetrySafe(problem, entry.idempotent ? Effect.IDEMPOTENT_WRITE : Effect.WRITE)
                || (entry.conditions != null
                        && !entry.mayHaveApplied
                        && (problem.code().equals(DeletedVersions.WORKSPACE_REOPENED)
                                || problem.code().equals(DeletedVersions.DOCUMENT_OVERWRITTEN)))
                || (followsResend && problem.status() == 404);
    }

    private static ApiRequest buildRequest(List<BatchEntry> entries) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes("{\"operations\":[".getBytes(StandardCharsets.UTF_8));
        for (int index = 0; index < entries.size(); index++) {
            BatchEntry entry = entries.get(index);
            body.writeBytes(formatOpening(entry.conditions).getBytes(StandardCharsets.UTF_8));
            body.write(entry.json, 1, entry.json.length - 1);
            body.write(index < entries.size() - 1 ? ',' : ']');
        }
        body.write('}');
        ApiRequest request =
                new ApiRequest("POST", "/v1/batch", body.toByteArray(), null, classifyBatch(entries), Duration.ZERO);
        return entries.stream().anyMatch(entry -> entry.conditions != null && !entry.omitsOverwrittenVersion)
                ? request.withMaxOverwrittenVersion(0)
                : request;
    }

    /** A gateway of release 0.2.0 refuses the field {@code max_overwritten_version}, so the header carries its initial value. */
    private static String formatOpening(@Nullable Conditions conditions) {
        if (conditions == null) {
            return "{";
        }
        long bound = conditions.maxOverwrittenVersion();
        return "{\"if_deleted_version\":" + conditions.deletedVersion() + ","
                + (bound == 0 ? "" : "\"max_overwritten_version\":" + bound + ",");
    }

    private static Effect classifyBatch(List<BatchEntry> entries) {
        if (!entries.stream().allMatch(entry -> entry.idempotent)) {
            return Effect.WRITE;
        }
        // The resend of an operation that a later one has superseded gets 409.
        boolean repeatsDocument =
                entries.stream().map(entry -> entry.key).distinct().count() < entries.size();
        return !repeatsDocument && entries.stream().allMatch(entry -> entry.hasSourceVersion)
                ? Effect.IDEMPOTENT_WRITE
                : Effect.CONDITIONAL_WRITE;
    }
}
