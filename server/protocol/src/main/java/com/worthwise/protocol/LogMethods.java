package com.worthwise.protocol;

import com.google.protobuf.Empty;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.CreatePartitionReplicaResponse;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.FetchDocumentsRequest;
import com.worthwise.protocol.message.FetchDocumentsResponse;
import com.worthwise.protocol.message.FindBasesRequest;
import com.worthwise.protocol.message.FindBasesResponse;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.GetDocumentRequest;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListDocumentsResponse;
import com.worthwise.protocol.message.ListRecordsResponse;
import com.worthwise.protocol.message.ListWorkspacesRequest;
import com.worthwise.protocol.message.ListWorkspacesResponse;
import com.worthwise.protocol.message.LogHealth;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.PollChangesRequest;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ReportBacklogsRequest;
import com.worthwise.protocol.message.ReportBacklogsResponse;
import com.worthwise.protocol.message.ResolveOverlapRequest;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.VerifyPartitionRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.runtime.rpc.RpcMethod;
import java.util.List;

/** The remote procedures of a node with the log role. */
public final class LogMethods {
    /** Any log node, on the thread of keepalives. It tells a node that is short of CPU from a paused one. */
    public static final RpcMethod<Empty, Empty> PING = new RpcMethod<>(2, "ping", Empty.parser(), Empty.parser());

    /** Any log node. */
    public static final RpcMethod<Empty, LogHealth> GET_LOG_HEALTH =
            new RpcMethod<>(270, "get_log_health", Empty.parser(), LogHealth.parser());

    /** Leader. The response follows fsync on a majority. */
    public static final RpcMethod<WriteRequest, WriteResponse> WRITE =
            new RpcMethod<>(200, "write", WriteRequest.parser(), WriteResponse.parser());

    /** Leader, which reads these rows for the write anyway. Not linearizable. */
    public static final RpcMethod<FindBasesRequest, FindBasesResponse> FIND_BASES =
            new RpcMethod<>(1120, "find_bases", FindBasesRequest.parser(), FindBasesResponse.parser());

    /** Leader. Linearizable. */
    public static final RpcMethod<CheckVersionsRequest, CheckVersionsResponse> CHECK_VERSIONS =
            new RpcMethod<>(600, "check_versions", CheckVersionsRequest.parser(), CheckVersionsResponse.parser());

    /** Leader. Linearizable. */
    public static final RpcMethod<GetDocumentRequest, GetDocumentResponse> GET_DOCUMENT =
            new RpcMethod<>(202, "get_document", GetDocumentRequest.parser(), GetDocumentResponse.parser());

    /** Leader. Linearizable. */
    public static final RpcMethod<ListDocumentsRequest, ListDocumentsResponse> LIST_DOCUMENTS =
            new RpcMethod<>(203, "list_documents", ListDocumentsRequest.parser(), ListDocumentsResponse.parser());

    /** Leader. Linearizable. */
    public static final RpcMethod<ListWorkspacesRequest, ListWorkspacesResponse> LIST_WORKSPACES =
            new RpcMethod<>(230, "list_workspaces", ListWorkspacesRequest.parser(), ListWorkspacesResponse.parser());

    /** Leader. Linearizable. */
    public static final RpcMethod<ListDocumentsRequest, ListRecordsResponse> LIST_RECORDS =
            new RpcMethod<>(231, "list_records", ListDocumentsRequest.parser(), ListRecordsResponse.parser());

    /** Leader or any replica, as the request says. */
    public static final RpcMethod<GetPartitionRequest, GetPartitionResponse> GET_PARTITION =
            new RpcMethod<>(204, "get_partition", GetPartitionRequest.parser(), GetPartitionResponse.parser());

    /** Any serving replica. */
    public static final RpcMethod<FetchChangesRequest, FetchChangesResponse> FETCH_CHANGES =
            new RpcMethod<>(205, "fetch_changes", FetchChangesRequest.parser(), FetchChangesResponse.parser());

    /** Any serving replica. */
    public static final RpcMethod<FetchDocumentsRequest, FetchDocumentsResponse> FETCH_DOCUMENTS =
            new RpcMethod<>(206, "fetch_documents", FetchDocumentsRequest.parser(), FetchDocumentsResponse.parser());

    /** Any serving replica. */
    public static final RpcMethod<ScanDocumentsRequest, ScanDocumentsResponse> SCAN_DOCUMENTS =
            new RpcMethod<>(207, "scan_documents", ScanDocumentsRequest.parser(), ScanDocumentsResponse.parser());

    /** Leader. */
    public static final RpcMethod<ReportBacklogRequest, Empty> REPORT_BACKLOG =
            new RpcMethod<>(208, "report_backlog", ReportBacklogRequest.parser(), Empty.parser());

    /** Leader. Returns the descriptor after the change. */
    public static final RpcMethod<ChangePartitionRequest, PartitionDescriptor> CHANGE_PARTITION =
            new RpcMethod<>(209, "change_partition", ChangePartitionRequest.parser(), PartitionDescriptor.parser());

    /** The node that is to host the replica. */
    public static final RpcMethod<CreatePartitionReplicaRequest, CreatePartitionReplicaResponse>
            CREATE_PARTITION_REPLICA = new RpcMethod<>(
                    210,
                    "create_partition_replica",
                    CreatePartitionReplicaRequest.parser(),
                    CreatePartitionReplicaResponse.parser());

    /** Leader. */
    public static final RpcMethod<ChangeMembershipRequest, Empty> CHANGE_MEMBERSHIP =
            new RpcMethod<>(211, "change_membership", ChangeMembershipRequest.parser(), Empty.parser());

    /** Any log node. */
    public static final RpcMethod<ForceRecoveryRequest, PartitionReplacement> FORCE_RECOVERY =
            new RpcMethod<>(212, "force_recovery", ForceRecoveryRequest.parser(), PartitionReplacement.parser());

    /** Any node with serving replicas of the partitions. */
    public static final RpcMethod<PollChangesRequest, PollChangesResponse> POLL_CHANGES =
            new RpcMethod<>(240, "poll_changes", PollChangesRequest.parser(), PollChangesResponse.parser());

    /** The methods that deliver changes to stores. */
    public static final List<RpcMethod<?, ?>> FEED_METHODS = List.of(FETCH_CHANGES, POLL_CHANGES);

    /** A node that leads the partitions. */
    public static final RpcMethod<ReportBacklogsRequest, ReportBacklogsResponse> REPORT_BACKLOGS =
            new RpcMethod<>(241, "report_backlogs", ReportBacklogsRequest.parser(), ReportBacklogsResponse.parser());

    /** The leader. */
    public static final RpcMethod<ResolveOverlapRequest, PartitionDescriptor> RESOLVE_OVERLAP =
            new RpcMethod<>(248, "resolve_overlap", ResolveOverlapRequest.parser(), PartitionDescriptor.parser());

    /** Any log node, from cluster version 5 on. */
    public static final RpcMethod<VerifyPartitionRequest, VerifyReplicaResponse> VERIFY_PARTITION =
            new RpcMethod<>(239, "verify_partition", VerifyPartitionRequest.parser(), VerifyReplicaResponse.parser());

    private LogMethods() {}
}
