package com.worthwise.protocol;

import com.google.protobuf.Empty;
import com.worthwise.protocol.message.ContentionReport;
import com.worthwise.protocol.message.ContentionRequest;
import com.worthwise.protocol.message.CpuStatus;
import com.worthwise.protocol.message.ListLargestWorkspacesRequest;
import com.worthwise.protocol.message.RateReport;
import com.worthwise.protocol.message.ReadUsageRequest;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.protocol.message.WorkspaceLimitsList;
import com.worthwise.protocol.message.WorkspaceRanking;
import com.worthwise.runtime.rpc.RpcMethod;

/** The remote procedures for the limits and the usage of workspaces. */
public final class TenantMethods {
    /** The most workspaces in a {@link WorkspaceRanking}. */
    public static final int MAX_RANKING_SIZE = 1000;

    /** Controller leader. Replaces the limits of one workspace, durably. REJECTED if too many workspaces have limits. */
    public static final RpcMethod<WorkspaceLimits, Empty> PUT_LIMITS =
            new RpcMethod<>(750, "put_workspace_limits", WorkspaceLimits.parser(), Empty.parser());

    /** Controller leader. Linearizable: the limits of the request's {@code workspace_id}. */
    public static final RpcMethod<WorkspaceLimits, WorkspaceLimits> GET_LIMITS =
            new RpcMethod<>(751, "get_workspace_limits", WorkspaceLimits.parser(), WorkspaceLimits.parser());

    /** Controller leader. Linearizable. */
    public static final RpcMethod<Empty, WorkspaceLimitsList> LIST_LIMITS =
            new RpcMethod<>(752, "list_workspace_limits", Empty.parser(), WorkspaceLimitsList.parser());

    /** Any gateway: limits that the controller has stored. They are in effect on return. */
    public static final RpcMethod<WorkspaceLimits, Empty> CACHE_LIMITS =
            new RpcMethod<>(753, "cache_workspace_limits", WorkspaceLimits.parser(), Empty.parser());

    /** One-way, between gateways. */
    public static final RpcMethod<RateReport, Empty> REPORT_RATES =
            new RpcMethod<>(754, "report_rates", RateReport.parser(), Empty.parser());

    /** Any node: its mean rates of the last minute, per second. */
    public static final RpcMethod<ReadUsageRequest, WorkspaceRanking> READ_USAGE =
            new RpcMethod<>(755, "read_usage", ReadUsageRequest.parser(), WorkspaceRanking.parser());

    /** Partition leader: the workspaces with the most chunks. */
    public static final RpcMethod<ListLargestWorkspacesRequest, WorkspaceRanking> LIST_LARGEST_WORKSPACES =
            new RpcMethod<>(
                    756, "list_largest_workspaces", ListLargestWorkspacesRequest.parser(), WorkspaceRanking.parser());

    /** Only nodes whose newest cluster version is 4 send and serve it. They ignore a node that does not. */
    public static final RpcMethod<ContentionRequest, ContentionReport> READ_CONTENTION =
            new RpcMethod<>(757, "read_contention", ContentionRequest.parser(), ContentionReport.parser());

    /** Any node. It has priority, so a node whose other network threads are overloaded answers it. */
    public static final RpcMethod<Empty, CpuStatus> GET_CPU_STATUS =
            new RpcMethod<>(9, "get_cpu_status", Empty.parser(), CpuStatus.parser());

    private TenantMethods() {}
}
