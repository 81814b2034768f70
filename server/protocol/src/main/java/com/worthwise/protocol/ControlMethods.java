package com.worthwise.protocol;

import com.google.protobuf.Empty;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyHolders;
import com.worthwise.protocol.message.ApiKeyList;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.CreatePartitionReplicaResponse;
import com.worthwise.protocol.message.DeclareNodeLostRequest;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.GetOperationRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KnownNodes;
import com.worthwise.protocol.message.LocatePartitionRequest;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.protocol.message.ReplacePartitionRequest;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.VersionStatus;
import com.worthwise.runtime.rpc.RpcMethod;

/** The remote procedures of the controller. Its leader answers, unless stated otherwise. */
public final class ControlMethods {
    /** Registers the node and reports its replicas. */
    public static final RpcMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
            new RpcMethod<>(300, "heartbeat", HeartbeatRequest.parser(), HeartbeatResponse.parser());

    /** Any controller replica, with or without a leader. UNAVAILABLE before the initial placement. */
    public static final RpcMethod<LocatePartitionRequest, PartitionLocation> LOCATE_PARTITION =
            new RpcMethod<>(301, "locate_partition", LocatePartitionRequest.parser(), PartitionLocation.parser());

    /** Reflects every operation that has been reported as succeeded. */
    public static final RpcMethod<GetClusterStatusRequest, ClusterStatus> GET_CLUSTER_STATUS =
            new RpcMethod<>(302, "get_cluster_status", GetClusterStatusRequest.parser(), ClusterStatus.parser());

    /** The operation is durable on return. */
    public static final RpcMethod<StartOperationRequest, OperationStatus> START_OPERATION =
            new RpcMethod<>(303, "start_operation", StartOperationRequest.parser(), OperationStatus.parser());

    /** Idempotent. UNAVAILABLE until every node uses the newest version, and REJECTED if a node is down or outdated. */
    public static final RpcMethod<Empty, VersionStatus> FINALIZE_UPGRADE =
            new RpcMethod<>(352, "finalize_upgrade", Empty.parser(), VersionStatus.parser());

    /** Returns a running or recently finished operation. */
    public static final RpcMethod<GetOperationRequest, OperationStatus> GET_OPERATION =
            new RpcMethod<>(304, "get_operation", GetOperationRequest.parser(), OperationStatus.parser());

    /** Creates or replaces the key with that ID. A revoked key stays revoked. Any node outside the result learns the new state first. */
    public static final RpcMethod<ApiKey, ApiKeyHolders> PUT_API_KEY =
            new RpcMethod<>(305, "put_api_key", ApiKey.parser(), ApiKeyHolders.parser());

    /** Any node: a key that the controller has stored. It is in effect and on the node's disk on return. */
    public static final RpcMethod<ApiKey, Empty> CACHE_API_KEY =
            new RpcMethod<>(701, "cache_api_key", ApiKey.parser(), Empty.parser());

    /** Any node: the keys that it last learned. It needs no controller. */
    public static final RpcMethod<Empty, ApiKeyList> LIST_CACHED_API_KEYS =
            new RpcMethod<>(700, "list_cached_api_keys", Empty.parser(), ApiKeyList.parser());

    /**
     * Returns the stored record with the request's model and dimensions. If there is none, it returns the request, and
     * stores it first if it has a reference vector.
     */
    public static final RpcMethod<ModelRecord, ModelRecord> RESOLVE_MODEL =
            new RpcMethod<>(360, "resolve_model", ModelRecord.parser(), ModelRecord.parser());

    /** Any node: REJECTED unless it can answer a text query with the request's {@code embedder} now. */
    public static final RpcMethod<ModelRecord, Empty> CHECK_EMBEDDER =
            new RpcMethod<>(361, "check_embedder", ModelRecord.parser(), Empty.parser());

    /** Linearizable. */
    public static final RpcMethod<Empty, ApiKeyList> LIST_API_KEYS =
            new RpcMethod<>(306, "list_api_keys", Empty.parser(), ApiKeyList.parser());

    /** Linearizable: the key with the request's {@code key_id}, or an empty message if there is none. */
    public static final RpcMethod<ApiKey, ApiKey> GET_API_KEY =
            new RpcMethod<>(702, "get_api_key", ApiKey.parser(), ApiKey.parser());

    /** The log node that is to host a learner of the controller group. */
    public static final RpcMethod<CreatePartitionReplicaRequest, CreatePartitionReplicaResponse>
            CREATE_CONTROLLER_LEARNER = new RpcMethod<>(
                    307,
                    "create_controller_learner",
                    CreatePartitionReplicaRequest.parser(),
                    CreatePartitionReplicaResponse.parser());

    /** Any log node. It coordinates the recovery of every group that has the lost node as a member. */
    public static final RpcMethod<RecoverLostNodeRequest, RecoverLostNodeResponse> RECOVER_LOST_NODE = new RpcMethod<>(
            308, "recover_lost_node", RecoverLostNodeRequest.parser(), RecoverLostNodeResponse.parser());

    /** Any controller replica, serving or not. */
    public static final RpcMethod<Empty, KnownNodes> LIST_KNOWN_NODES =
            new RpcMethod<>(320, "list_known_nodes", Empty.parser(), KnownNodes.parser());

    /** Removes the node from the registry. Its address can only join again without replicas. */
    public static final RpcMethod<DeclareNodeLostRequest, Empty> DECLARE_NODE_LOST =
            new RpcMethod<>(321, "declare_node_lost", DeclareNodeLostRequest.parser(), Empty.parser());

    /** Idempotent, and durable on return. */
    public static final RpcMethod<RegisterNodeRequest, RegisterNodeResponse> REGISTER_NODE =
            new RpcMethod<>(322, "register_node", RegisterNodeRequest.parser(), RegisterNodeResponse.parser());

    /** One-way, from the leader to a node that is down: the controller's addresses, which an old disk may all lack. */
    public static final RpcMethod<StringList, Empty> ANNOUNCE_CONTROLLER =
            new RpcMethod<>(323, "announce_controller", StringList.parser(), Empty.parser());

    /** Any node on any timeline, even while it opens its replicas. */
    public static final RpcMethod<Empty, PeerAddresses> LIST_PEER_ADDRESSES =
            new RpcMethod<>(341, "list_peer_addresses", Empty.parser(), PeerAddresses.parser());

    /** Lets the node at the request's address join with its replicas again, although it was declared lost. */
    public static final RpcMethod<NodeDescriptor, Empty> READMIT_NODE =
            new RpcMethod<>(347, "readmit_node", NodeDescriptor.parser(), Empty.parser());

    /** Begins the replacement of a partition without a majority. It has finished once the directory has the new partition. */
    public static final RpcMethod<ReplacePartitionRequest, PartitionReplacement> REPLACE_PARTITION =
            new RpcMethod<>(348, "replace_partition", ReplacePartitionRequest.parser(), PartitionReplacement.parser());

    /** For the leader of a controller that a recovery has founded without any state. Only {@code surviving_partitions} is set. */
    public static final RpcMethod<ReplacePartitionRequest, Empty> REBUILD_DIRECTORY =
            new RpcMethod<>(357, "rebuild_directory", ReplacePartitionRequest.parser(), Empty.parser());

    /** One-way, from a recovery to every node: a new partition that the directory cannot list yet. */
    public static final RpcMethod<PartitionLocation, Empty> ANNOUNCE_PARTITION =
            new RpcMethod<>(349, "announce_partition", PartitionLocation.parser(), Empty.parser());

    private ControlMethods() {}
}
