package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.evaluation.Decision;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.evaluation.WriteTransaction;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;

/** Admits and evaluates the requests of one log entry, on the event loop. */
final class WriteEntry {
    private final RowOverlay overlay;
    private final WriteTransaction transaction;
    private final DiskAdmission disks;
    private final BacklogAdmission.Reservation reservation;
    private int admittedCount;
    private int deltaCount;

    WriteEntry(
            RowOverlay overlay,
            RuleSet rules,
            long logTimeMillis,
            long wallClockMillis,
            DiskAdmission disks,
            BacklogAdmission.Reservation reservation) {
        this.overlay = overlay;
        this.disks = disks;
        this.reservation = reservation;
        transaction = overlay.startTransaction(rules, logTimeMillis);
        transaction.setWallClockMillis(wallClockMillis);
    }

    /** Adds the admitted operations of {@code write}, and returns the answer that holds if the entry applies. */
    WriteResponse addWrite(PreparedWrite write, PartitionDescriptor partition) {
        WriteResponse.Builder response = WriteResponse.newBuilder();
        RowBudget budget = new RowBudget();
        overlay.setCurrentWrite(write);
        for (int index = 0; index < write.operations().size(); index++) {
            WriteResult result =
                    addOperation(write.operations().get(index), !write.sharesKeyWithNeighbor(index), budget);
            response.addResults(result);
            if (result.getOutcome() == Outcome.MOVED) {
                response.setPartition(partition);
            } else if (result.getOutcome() == Outcome.STORE_LAGGING && response.getLaggingRangesCount() == 0) {
                response.addAllLaggingRanges(reservation.listCongestedRanges());
            }
        }
        overlay.setCurrentWrite(null);
        return response.build();
    }

    WriteOutcomes.Builder createOutcomes() {
        return transaction.createOutcomes();
    }

    long getSizeBytes() {
        return transaction.getSizeBytes();
    }

    /** Counts the operations whose results describe rows. The others got a retryable refusal, which needs no entry. */
    int getAdmittedCount() {
        return admittedCount;
    }

    int getDeltaCount() {
        return deltaCount;
    }

    private WriteResult addOperation(PreparedWrite.Operation prepared, boolean deferrable, RowBudget budget) {
        WriteOperation operation = prepared.request();
        ByteString key = operation.getKey();
        if (prepared.deferred() || !budget.hasCapacity(key)) {
            return Decision.createResult(Outcome.DEFERRED, 0);
        }
        if (!transaction.containsKey(key)) {
            return Decision.createResult(Outcome.MOVED, 0);
        }
        if (!disks.admitsOperation(operation)) {
            return Decision.createResult(Outcome.DISK_FULL, 0);
        }
        if (operation.getPut().hasDelta() && prepared.textStatus().lost()) {
            // The text was lost after the gateway had asked for it.
            return Decision.createResult(Outcome.BASE_REPLACED, 0);
        }
        Decision decision = transaction.evaluateOperation(operation, prepared.textStatus());
        if (operation.hasMaxChunks() && transaction.exceedsChunkCount(decision, operation.getMaxChunks())) {
            // The refusal describes rows, so it waits for the entry.
            admittedCount++;
            return Decision.createResult(Outcome.QUOTA_EXCEEDED, 0);
        }
        Outcome refusal = reservation.admitOperation(operation, decision, deferrable);
        if (refusal != null) {
            return Decision.createResult(refusal, 0);
        }
        transaction.addDecision(decision);
        if (decision instanceof Decision.DocumentChange change) {
            // The row can have grown since the worker read it.
            budget.chargeRow(key, change.previous().getSerializedSize());
        }
        admittedCount++;
        deltaCount += operation.getPut().hasDelta() ? 1 : 0;
        return decision.result();
    }
}
