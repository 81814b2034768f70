package com.worthwise.protocol.backup;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupJobStatus;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.BackupPeerReport;
import com.worthwise.protocol.message.BackupProgress;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.FencedWriteRequest;
import com.worthwise.protocol.message.GetOperationRequest;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.ReadUnappliedBlockRequest;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.protocol.message.RestoreRecords;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.protocol.message.WitnessRecord;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.runtime.rpc.RpcMethod;

/** The remote procedures of backups and restores. */
public final class BackupMethods {
    /** The start of the ID of every operation that {@link #GET_OPERATION} knows. */
    public static final String OPERATION_ID_PREFIX = "backup-";

    /** The node of the controller's leader. */
    public static final RpcMethod<Empty, BackupReport> GET_REPORT =
            new RpcMethod<>(860, "get_backup_report", Empty.parser(), BackupReport.parser());

    /** The node of the controller's leader. A flush or a verification ends with its leadership, and a restore does not. */
    public static final RpcMethod<BackupOperationRequest, OperationStatus> START_OPERATION =
            new RpcMethod<>(861, "start_backup_operation", BackupOperationRequest.parser(), OperationStatus.parser());

    /** The node of the controller's leader. REJECTED if the ID is unknown. */
    public static final RpcMethod<GetOperationRequest, OperationStatus> GET_OPERATION =
            new RpcMethod<>(862, "get_backup_operation", GetOperationRequest.parser(), OperationStatus.parser());

    /** A log or vector node. REJECTED means that another attempt would fail too. */
    public static final RpcMethod<BackupJob, BackupJobStatus> RUN_JOB =
            new RpcMethod<>(863, "run_backup_job", BackupJob.parser(), BackupJobStatus.parser());

    /** The leader of a partition. */
    public static final RpcMethod<RestoreStep, RestoreStepResponse> APPLY_RESTORE_STEP =
            new RpcMethod<>(864, "apply_restore_step", RestoreStep.parser(), RestoreStepResponse.parser());

    /** The leader of a partition. */
    public static final RpcMethod<FencedWriteRequest, WriteResponse> WRITE_FENCED =
            new RpcMethod<>(865, "write_fenced", FencedWriteRequest.parser(), WriteResponse.parser());

    /** The controller's leader, from its own node. It returns the stored status, which no longer changes once it has ended. */
    public static final RpcMethod<RestoreRecord, OperationStatus> SAVE_RESTORE =
            new RpcMethod<>(866, "save_restore", RestoreRecord.parser(), OperationStatus.parser());

    /** The controller's leader, from its own node. */
    public static final RpcMethod<Empty, RestoreRecords> LIST_RUNNING_RESTORES =
            new RpcMethod<>(867, "list_running_restores", Empty.parser(), RestoreRecords.parser());

    /** The node of the controller's leader, which returns its own progress. A node without this method only refuses it. */
    public static final RpcMethod<BackupPeerReport, BackupProgress> REPORT_PEER =
            new RpcMethod<>(868, "report_backup_peer", BackupPeerReport.parser(), BackupProgress.parser());

    /**
     * A node with {@code backup.url}, from cluster version 5. Any other answers UNAVAILABLE. The response is true if the newest restore
     * point should replace the survivor. REJECTED means that this is not known yet.
     */
    public static final RpcMethod<SurvivorHistory, BoolValue> COMPARE_SURVIVOR =
            new RpcMethod<>(869, "compare_survivor_with_backup", SurvivorHistory.parser(), BoolValue.parser());

    /**
     * A log node with {@code backup.url}, from cluster version 5. Any other answers UNAVAILABLE. It sets the sequence, and responds once
     * the members that reach the bucket but no controller have stopped serving that partition, or once the bucket has failed.
     */
    public static final RpcMethod<WitnessRecord.Replacement, Empty> ANNOUNCE_REPLACEMENT =
            new RpcMethod<>(870, "announce_replacement", WitnessRecord.Replacement.parser(), Empty.parser());

    /**
     * A replica that waits for a forced recovery, from cluster version 5. It returns the next block of an increment from its unapplied
     * entries, or the default instance if those have more than writes.
     */
    public static final RpcMethod<ReadUnappliedBlockRequest, DataBlock> READ_UNAPPLIED_BLOCK =
            new RpcMethod<>(871, "read_unapplied_block", ReadUnappliedBlockRequest.parser(), DataBlock.parser());

    private BackupMethods() {}
}
