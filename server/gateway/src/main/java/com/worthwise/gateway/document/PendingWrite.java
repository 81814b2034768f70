package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.Revocations;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one request on one key, which travel in one log entry unless the leader defers some.
 * One thread at a time owns an instance: it
 * passes from the request to a queue, to a call, and possibly back to a queue.
 */
final class PendingWrite {
    private static final ByteString RESTRICTION_SUFFIX = ByteString.copyFromUtf8("r");
    private static final ByteString DELETE_SUFFIX = ByteString.copyFromUtf8("d");

    private List<WriteOperation> operations;
    private final boolean revocation;
    private final int sizeBytes;
    private long deadlineMillis;
    private final CompletableFuture<List<WriteOutcome>> outcomes = new CompletableFuture<>();
    private final List<WriteOutcome> settledOutcomes = new ArrayList<>();
    private int retryCount;
    private long enqueuedMillis;
    private long versionBound;

    /** Why the outcome of an earlier attempt is unknown, or null if no attempt can have taken effect. */
    private @Nullable String unknownOutcomeCause;

    /** Not null if the only operation is a put whose text the queue encodes. A refused delta needs that text again. */
    private EditEncoder.@Nullable Edit edit;

    private boolean editEncoded;

    PendingWrite(List<WriteOperation> operations, long deadlineMillis) {
        this(operations, null, deadlineMillis);
    }

    PendingWrite(EditEncoder.Edit edit, long deadlineMillis) {
        this(List.of(edit.operation()), edit, deadlineMillis);
    }

    private PendingWrite(List<WriteOperation> operations, EditEncoder.@Nullable Edit edit, long deadlineMillis) {
        this.edit = edit;
        this.operations = operations;
        revocation = Revocations.hasOnlyRevocations(operations);
        this.deadlineMillis = deadlineMillis;
        // Text compresses to under a half.
        int totalBytes = edit == null ? 0 : edit.text().length / 2;
        for (WriteOperation operation : operations) {
            totalBytes += (int) HeapSizes.estimateBytes(operation);
        }
        sizeBytes = totalBytes;
    }

    /** Returns null once the write can be sent. */
    EditEncoder.@Nullable Edit findUnencodedEdit() {
        return editEncoded ? null : edit;
    }

    void setEncodedEdit(WriteOperation operation) {
        operations = List.of(operation);
        editEncoded = true;
    }

    List<WriteOperation> getOperations() {
        return operations;
    }

    /**
     * Returns the operations of the next attempt. One that may be resent is refused if its workspace was deleted, or its
     * document overwritten by a restore, after {@code committedVersion}, which the partition has already assigned. After an unknown
     * outcome that bound never rises, so an attempt that can apply sees the source versions of the others, in whatever order they arrive.
     */
    List<WriteOperation> prepareAttempt(long committedVersion) {
        if (!isIdempotent()) {
            return operations;
        }
        // After a split, the earlier bound can be a version of the parent that the child has yet to assign.
        versionBound = unknownOutcomeCause == null ? committedVersion : Math.min(versionBound, committedVersion);
        WriteOperation.Builder attempt = operations.getFirst().toBuilder();
        if (!attempt.hasMaxOverwrittenVersion() || attempt.getMaxOverwrittenVersion() > versionBound) {
            attempt.setMaxOverwrittenVersion(versionBound);
        }
        if (!attempt.hasIfDeletedVersion()) {
            attempt.setMaxDeletedVersion(versionBound);
        }
        return List.of(attempt.build());
    }

    /** Returns true if {@code result} only shows that the bound of {@link #prepareAttempt} was outdated. */
    boolean canRaiseVersionBound(WriteResult result) {
        return isIdempotent()
                && unknownOutcomeCause == null
                && ((result.getOutcome() == WriteResult.Outcome.DOCUMENT_OVERWRITTEN
                                && !WriteOutcome.exceedsClientBound(operations.getFirst(), result))
                        || (result.getOutcome() == WriteResult.Outcome.WORKSPACE_REOPENED
                                && !operations.getFirst().hasIfDeletedVersion()));
    }

    /** Makes each put a new page, which the log applies whatever page it has. */
    void forbidDeltas() {
        if (edit != null) {
            edit = new EditEncoder.Edit(edit.operation(), edit.text(), false);
            editEncoded = false;
        }
        operations = operations.stream().map(TextDeltas::forbidDelta).toList();
    }

    ByteString getKey() {
        return operations.getFirst().getKey();
    }

    /** Returns the key of the write's turn in a fair queue. A workspace's deletes, restrictions and other writes each have their own. */
    ByteString getTurnKey() {
        ByteString workspaceKey = Keys.getWorkspaceKey(getKey());
        if (!revocation) {
            return workspaceKey;
        }
        return workspaceKey.concat(operations.getLast().hasPatch() ? RESTRICTION_SUFFIX : DELETE_SUFFIX);
    }

    boolean isRevocation() {
        return revocation;
    }

    boolean isRetry() {
        return retryCount > 0;
    }

    /** Makes the write of a large batch a single one, which the leader refuses later. */
    void clearBulk() {
        operations = operations.stream()
                .map(operation -> operation.toBuilder().setBulk(false).build())
                .toList();
    }

    boolean isBulk() {
        return operations.getFirst().getBulk();
    }

    long getEnqueuedMillis() {
        return enqueuedMillis;
    }

    void setEnqueuedMillis(long enqueuedMillis) {
        this.enqueuedMillis = enqueuedMillis;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    CompletableFuture<List<WriteOutcome>> getOutcomes() {
        return outcomes;
    }

    boolean isExpired(long nowMillis) {
        return nowMillis >= deadlineMillis;
    }

    /** Returns the number of earlier retries. */
    int countRetry() {
        return retryCount++;
    }

    /** The first unknown outcome renews the deadline, because waiting for the lost answer may have used all of it. */
    void recordUnknownOutcome(RpcException failure, long renewedDeadlineMillis) {
        if (unknownOutcomeCause == null) {
            deadlineMillis = renewedDeadlineMillis;
        }
        unknownOutcomeCause = String.valueOf(failure.getMessage());
    }

    /** A repeated sequence of operations could interleave with its first attempt, so only single ones qualify. */
    boolean isIdempotent() {
        return operations.size() == 1 && operations.getFirst().hasSourceVersion();
    }

    /** Records the outcomes of as many operations as there are {@code results}. Later attempts send only the others. */
    void settleOperations(List<WriteResult> results) {
        for (int index = 0; index < results.size(); index++) {
            WriteOperation operation = operations.get(index);
            WriteOutcome outcome = WriteOutcome.fromResult(operation, results.get(index));
            settledOutcomes.add(
                    outcome instanceof WriteOutcome.Failed failed ? qualifyRefusal(operation, failed) : outcome);
        }
        if (results.size() < operations.size()) {
            operations = List.copyOf(operations.subList(results.size(), operations.size()));
        }
    }

    void completeWithResults(List<WriteResult> results) {
        settleOperations(results);
        outcomes.complete(settledOutcomes);
    }

    void completeWithFailure(RpcException failure) {
        completeWithError(ApiException.fromFailure(failure));
    }

    void completeWithError(ApiException error) {
        WriteOutcome.Failed refusal = new WriteOutcome.Failed(error);
        operations.forEach(operation -> settledOutcomes.add(qualifyRefusal(operation, refusal)));
        outcomes.complete(settledOutcomes);
    }

    /** A refusal describes the latest attempt only, so it cannot be reported after an unknown outcome. */
    private WriteOutcome qualifyRefusal(WriteOperation operation, WriteOutcome.Failed refusal) {
        if (unknownOutcomeCause == null || refusal.error().getCode() == ErrorCode.OUTCOME_UNKNOWN) {
            return refusal;
        }
        boolean retryable = (operation.hasSourceVersion() || operation.hasIfVersion())
                && refusal.error().getCode() != ErrorCode.WORKSPACE_REOPENED
                && refusal.error().getCode() != ErrorCode.DOCUMENT_OVERWRITTEN
                && refusal.error().getCode() != ErrorCode.WORKSPACE_DELETED;
        return new WriteOutcome.Failed(ApiException.ofUnknownOutcome(unknownOutcomeCause, retryable));
    }
}
