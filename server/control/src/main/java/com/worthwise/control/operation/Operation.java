package com.worthwise.control.operation;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.state.ControllerState;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.runtime.rpc.RpcException;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running operation. Its record holds all that another controller leader needs to continue it, and is saved about once
 * a second while it changes. A client sees the final state only once it is durable.
 */
abstract class Operation {
    private static final Logger LOGGER = LoggerFactory.getLogger(Operation.class);
    private static final long SAVE_INTERVAL_MILLIS = 1000;

    final ClusterObserver cluster;
    final LeaderContext context;
    final OperationRecord.Builder record;

    private OperationRecord savedRecord;
    private long saveMillis;
    private boolean saving;

    Operation(ClusterObserver cluster, OperationRecord record) {
        this.cluster = cluster;
        this.record = record.toBuilder();
        context = cluster.context();
        savedRecord = record;
    }

    /** Does whatever can be done now. An {@link RpcException} becomes the detail, and the next round tries again. */
    abstract void advance();

    /** Adds the changes that must commit together with the final state. */
    void addFinalChanges(ControllerCommand.Builder command) {}

    /** Returns what is saved of the record. */
    OperationRecord createDurableRecord() {
        return record.build();
    }

    /** The final state is durable. */
    void onFinished() {}

    final boolean isRunning() {
        return record.getStatus().getState() == OperationStatus.State.RUNNING;
    }

    /** Returns the current progress, as running: the final state is read from the durable record. */
    final OperationStatus getRunningStatus() {
        return record.getStatus().toBuilder()
                .setState(OperationStatus.State.RUNNING)
                .build();
    }

    final void runRound() {
        if (isRunning()) {
            try {
                advance();
            } catch (RpcException e) {
                setDetail("waiting: " + e.getMessage());
            }
        }
        if (!isRunning() || context.getNowMillis() - saveMillis >= SAVE_INTERVAL_MILLIS) {
            saveRecord();
        }
    }

    final void setDetail(String detail) {
        if (isRunning()) {
            record.getStatusBuilder().setDetail(detail);
        }
    }

    final void finishOperation(OperationStatus.State state, String detail) {
        if (!isRunning()) {
            return;
        }
        OperationStatus.Builder status =
                record.getStatusBuilder().setState(state).setDetail(detail);
        if (state == OperationStatus.State.SUCCEEDED) {
            status.setProgress(1);
        }
        LOGGER.info(
                "{} {} {}",
                status.getKind(),
                status.getOperationId(),
                state.name().toLowerCase(Locale.ROOT));
        context.metrics.countFinishedOperation(status.build());
        saveRecord();
    }

    /** Returns the record as it was last saved. */
    final OperationRecord getSavedRecord() {
        return savedRecord;
    }

    final void saveRecord() {
        OperationRecord current = createDurableRecord();
        if (saving || current.equals(savedRecord)) {
            return;
        }
        ControllerCommand.Builder command = ControllerCommand.newBuilder().setUpdatedOperation(current);
        if (!isRunning()) {
            addFinalChanges(command);
        }
        saving = true;
        saveMillis = context.getNowMillis();
        context.handleOutcome(
                context.proposeCommand(command),
                _ -> {
                    saving = false;
                    savedRecord = current;
                    if (!ControllerState.isRunning(current)) {
                        onFinished();
                    }
                },
                _ -> saving = false);
    }
}
