package com.worthwise.gateway.admin;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.node.DirectoryCache;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends one stored change of a key to the nodes. It is confirmed once every gateway has it, and so many log nodes that a gateway
 * which starts from an old disk must meet one of them. Silence proves nothing: a paused or partitioned gateway can still serve.
 */
final class KeyDistributor {
    private static final Duration TIMEOUT = DirectoryCache.KEY_DISTRIBUTION_TIMEOUT;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final NodeEnvironment environment;
    private final DirectoryCache directory;
    private final ApiKey key;
    private final Map<String, NodeDescriptor> unconfirmedNodesByAddress = new ConcurrentSkipListMap<>();
    private final CompletableFuture<@Nullable Void> result = new CompletableFuture<>();

    KeyDistributor(NodeEnvironment environment, DirectoryCache directory, ApiKey key) {
        this.environment = environment;
        this.directory = directory;
        this.key = key;
    }

    /** An unconfirmed revocation fails at the timeout. A creation succeeds then, because its response has the only copy of the key. */
    CompletableFuture<@Nullable Void> distributeKey(List<NodeDescriptor> nodes) {
        nodes.forEach(node -> unconfirmedNodesByAddress.put(node.getAddress(), node));
        nodes.forEach(node -> sendKey(node.getAddress()));
        environment.getTimer().schedule(TIMEOUT, this::handleTimeout);
        return result;
    }

    private void sendKey(String address) {
        environment
                .getTransport()
                .call(address, ControlMethods.CACHE_API_KEY, key, TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        recordConfirmation(address);
                    } else if (!result.isDone()) {
                        environment.getTimer().schedule(RETRY_INTERVAL, () -> sendKey(address));
                    }
                });
    }

    private void recordConfirmation(String address) {
        unconfirmedNodesByAddress.remove(address);
        if (listUnconfirmedNames(Role.GATEWAY).isEmpty()
                && !directory.includesLogMajority(unconfirmedNodesByAddress.keySet())) {
            result.complete(null);
        }
    }

    private void handleTimeout() {
        if (!key.getRevoked()) {
            result.complete(null);
            return;
        }
        List<String> gatewayNames = listUnconfirmedNames(Role.GATEWAY);
        String cause = gatewayNames.isEmpty()
                ? "the log nodes " + listUnconfirmedNames(Role.LOG) + " have not confirmed it"
                : "the gateways " + gatewayNames
                        + " have not confirmed it, and may accept the key until they reach the controller";
        result.completeExceptionally(ApiException.ofUnknownOutcome(
                "the revocation is stored, but " + cause
                        + "; repeat it when they are up, or stopped and removed by drain or recover --lost-node",
                true));
    }

    private List<String> listUnconfirmedNames(Role role) {
        return unconfirmedNodesByAddress.values().stream()
                .filter(node -> node.getRolesList().contains(role))
                .map(NodeDescriptor::getName)
                .toList();
    }
}
