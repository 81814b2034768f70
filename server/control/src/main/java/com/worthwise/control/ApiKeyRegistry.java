package com.worthwise.control;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.ApiKeys;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyHolders;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** Stores API keys within their limit, and knows the nodes that have copies of them. Call it on the leader's loop. */
final class ApiKeyRegistry {
    /** Every gateway holds all keys, and a state copy sends them in one message. */
    private static final long MAX_API_KEY_BYTES = 4 << 20;
    /** A drained node that has been silent for this long counts as stopped. */
    private static final long UNREGISTERED_TIMEOUT_MILLIS = 10_000;

    private static final Duration DRAINED_CALL_TIMEOUT = Duration.ofSeconds(1);

    private final LeaderContext context;
    /** Nodes that get the keys without being in the stored registry: they have just joined, or were drained and still run. */
    private final Map<String, Heartbeat> unregisteredNodesByAddress = new ConcurrentSkipListMap<>();

    private record Heartbeat(NodeDescriptor node, long receivedMillis) {}

    ApiKeyRegistry(LeaderContext context) {
        this.context = context;
    }

    void recordHeartbeat(NodeDescriptor node) {
        NodeRecord record = context.state.findNode(node.getAddress());
        if (record == null
                || record.getDrained()
                || !record.getNode().getRolesList().equals(node.getRolesList())) {
            unregisteredNodesByAddress.put(node.getAddress(), new Heartbeat(node, context.getNowMillis()));
        } else {
            unregisteredNodesByAddress.remove(node.getAddress());
        }
        unregisteredNodesByAddress
                .values()
                .removeIf(heartbeat -> context.getNowMillis() - heartbeat.receivedMillis > UNREGISTERED_TIMEOUT_MILLIS);
    }

    CompletableFuture<ApiKey> getApiKey(String keyId) {
        return context.readLinearizably(() -> context.state.findApiKey(keyId).orElse(ApiKey.getDefaultInstance()));
    }

    /** Returns the keys that changed after {@code knownVersion}, which is 0 or a directory version that this leader sent. Revoked keys are tombstones. */
    List<ApiKey> listDirectoryKeys(long knownVersion) {
        return context.state.getApiKeys().stream()
                .filter(key -> knownVersion == 0 || context.state.getApiKeyVersion(key.getKeyId()) > knownVersion)
                .map(key -> key.getRevoked() ? ApiKeys.createTombstone(key) : key)
                .toList();
    }

    CompletableFuture<ApiKeyHolders> putApiKey(ApiKey key) {
        if (key.getKeyId().isEmpty()) {
            throw new RpcException(RpcStatus.REJECTED, "key_id is empty");
        }
        if (!key.getRevoked()) {
            reserveBytes(key);
        }
        // A node that restores a revocation has only its tombstone.
        ApiKey stored = context.state
                .findApiKey(key.getKeyId())
                .filter(ApiKey::getRevoked)
                .orElse(key);
        return context.proposeCommand(ControllerCommand.newBuilder().setApiKey(stored))
                .thenCompose(_ -> sendToDrainedGateways(stored))
                .thenApply(this::listHolders);
    }

    /** A new leader has not yet heard which drained gateways still run. Returns those that may run without {@code key}. */
    private CompletableFuture<List<NodeDescriptor>> sendToDrainedGateways(ApiKey key) {
        if (context.getNowMillis() > UNREGISTERED_TIMEOUT_MILLIS) {
            return CompletableFuture.completedFuture(List.of());
        }
        return Futures.collectResults(context.state.getNodes().stream()
                        .filter(record -> record.getDrained() && !record.getLost())
                        .map(NodeRecord::getNode)
                        .filter(node -> node.getRolesList().contains(Role.GATEWAY))
                        .map(node -> context.callNode(
                                        node.getAddress(), ControlMethods.CACHE_API_KEY, key, DRAINED_CALL_TIMEOUT)
                                .handle((_, failure) -> failure == null
                                                || RpcException.fromFailure(failure)
                                                                .getStatus()
                                                        == RpcStatus.UNREACHABLE
                                        ? Optional.<NodeDescriptor>empty()
                                        : Optional.of(node)))
                        .toList())
                .thenApply(nodes -> nodes.stream().flatMap(Optional::stream).toList());
    }

    private ApiKeyHolders listHolders(List<NodeDescriptor> drainedGateways) {
        Map<String, NodeDescriptor> nodesByAddress = new TreeMap<>();
        drainedGateways.forEach(node -> nodesByAddress.put(node.getAddress(), node));
        context.state.getNodes().stream()
                .filter(record -> !record.getDrained())
                .forEach(record -> nodesByAddress.put(record.getNode().getAddress(), record.getNode()));
        unregisteredNodesByAddress.forEach((address, heartbeat) -> nodesByAddress.put(address, heartbeat.node));
        return ApiKeyHolders.newBuilder().addAllNodes(nodesByAddress.values()).build();
    }

    /** Replaces the largest revoked keys by tombstones until {@code key} fits. Throws REJECTED if that cannot suffice. */
    private void reserveBytes(ApiKey key) {
        if (sumBytes(key, other -> !other.getRevoked()) > MAX_API_KEY_BYTES) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the API keys would exceed their limit of " + MAX_API_KEY_BYTES
                            + " bytes in all: revoke one first");
        }
        long excessBytes = sumBytes(key, other -> !ApiKeys.isTombstone(other)) - MAX_API_KEY_BYTES;
        List<ApiKey> revokedKeys = context.state.getApiKeys().stream()
                .filter(ApiKey::getRevoked)
                .sorted(Comparator.comparingInt(ApiKey::getSerializedSize).reversed())
                .toList();
        for (ApiKey revoked : revokedKeys) {
            if (excessBytes <= 0) {
                return;
            }
            context.proposeCommand(ControllerCommand.newBuilder().setApiKey(ApiKeys.createTombstone(revoked)));
            excessBytes -= revoked.getSerializedSize();
        }
    }

    /** Returns the size of {@code key} and of the other keys that {@code filter} accepts. */
    private long sumBytes(ApiKey key, Predicate<ApiKey> filter) {
        return key.getSerializedSize()
                + context.state.getApiKeys().stream()
                        .filter(other -> !other.getKeyId().equals(key.getKeyId()) && filter.test(other))
                        .mapToLong(ApiKey::getSerializedSize)
                        .sum();
    }
}
