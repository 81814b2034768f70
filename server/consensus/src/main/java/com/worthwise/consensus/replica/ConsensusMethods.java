package com.worthwise.consensus.replica;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.worthwise.consensus.message.ConfirmTermRequest;
import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.FenceResponse;
import com.worthwise.consensus.message.FetchLogRequest;
import com.worthwise.consensus.message.FetchLogResponse;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.consensus.message.FetchStateResponse;
import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.message.QuarantineResponse;
import com.worthwise.consensus.message.RaftBatch;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.ReadRowsRequest;
import com.worthwise.consensus.message.ReadRowsResponse;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.ReplicaSummaries;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.message.TrustDisksResponse;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.rpc.RpcMethod;

/** The remote procedures between Raft hosts. The first three are one-way. */
public final class ConsensusMethods {
    public static final RpcMethod<RaftEnvelope, Empty> RAFT_MESSAGE =
            new RpcMethod<>(100, "raft_message", RaftEnvelope.parser(), Empty.parser());

    public static final RpcMethod<RaftBatch, Empty> RAFT_BATCH =
            new RpcMethod<>(122, "raft_batch", RaftBatch.parser(), Empty.parser());

    public static final RpcMethod<Keepalive, Empty> KEEPALIVE =
            new RpcMethod<>(1, "raft_keepalive", Keepalive.parser(), Empty.parser());

    public static final RpcMethod<ConfirmTermRequest, Empty> CONFIRM_TERM =
            new RpcMethod<>(604, "raft_confirm_term", ConfirmTermRequest.parser(), Empty.parser());

    public static final RpcMethod<ReportRequest, ReplicaReport> GET_REPORT =
            new RpcMethod<>(103, "raft_get_report", ReportRequest.parser(), ReplicaReport.parser());

    public static final RpcMethod<FetchLogRequest, FetchLogResponse> FETCH_LOG =
            new RpcMethod<>(104, "raft_fetch_log", FetchLogRequest.parser(), FetchLogResponse.parser());

    public static final RpcMethod<FetchStateRequest, FetchStateResponse> FETCH_STATE =
            new RpcMethod<>(105, "raft_fetch_state", FetchStateRequest.parser(), FetchStateResponse.parser());

    public static final RpcMethod<Empty, ReplicaSummaries> LIST_REPLICAS =
            new RpcMethod<>(120, "raft_list_replicas", Empty.parser(), ReplicaSummaries.parser());

    public static final RpcMethod<RecoveryStep, Empty> RUN_RECOVERY_STEP =
            new RpcMethod<>(121, "raft_run_recovery_step", RecoveryStep.parser(), Empty.parser());
    /** A step with {@code force_after_term}, for a recipient whose log has every entry that its group has committed. */
    public static final RpcMethod<RecoveryStep, Empty> FORCE_COMPLETE_LOG =
            new RpcMethod<>(134, "raft_force_complete_log", RecoveryStep.parser(), Empty.parser());

    /** Takes a group ID, from cluster version 5. */
    public static final RpcMethod<Int64Value, SurvivorHistory> DESCRIBE_HISTORY =
            new RpcMethod<>(135, "raft_describe_history", Int64Value.parser(), SurvivorHistory.parser());

    public static final RpcMethod<ReadRowsRequest, ReadRowsResponse> READ_ROWS =
            new RpcMethod<>(110, "raft_read_rows", ReadRowsRequest.parser(), ReadRowsResponse.parser());

    public static final RpcMethod<QuarantineRequest, QuarantineResponse> MANAGE_QUARANTINE =
            new RpcMethod<>(130, "raft_manage_quarantine", QuarantineRequest.parser(), QuarantineResponse.parser());

    public static final RpcMethod<FenceRequest, FenceResponse> EXCHANGE_FENCE =
            new RpcMethod<>(131, "raft_exchange_fence", FenceRequest.parser(), FenceResponse.parser());
    /** An operator's request, which the recipient turns into {@link #TRUST_LOCAL_DISK} for every log node. */
    public static final RpcMethod<Empty, TrustDisksResponse> TRUST_DISKS =
            new RpcMethod<>(132, "raft_trust_disks", Empty.parser(), TrustDisksResponse.parser());

    public static final RpcMethod<Empty, TrustDisksResponse> TRUST_LOCAL_DISK =
            new RpcMethod<>(133, "raft_trust_local_disk", Empty.parser(), TrustDisksResponse.parser());

    /** Returns the recipient's process ID. Its block has no other method, as {@code Transport.hasExited} requires. */
    public static final RpcMethod<Empty, Int64Value> GET_PROCESS_ID =
            new RpcMethod<>(1000, "raft_get_process_id", Empty.parser(), Int64Value.parser());

    private ConsensusMethods() {}
}
