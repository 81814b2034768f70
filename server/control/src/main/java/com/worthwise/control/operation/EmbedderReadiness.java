package com.worthwise.control.operation;

import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Has every running gateway embed a query with {@code embedder}, so that no partition switches to a model that cannot be searched. */
final class EmbedderReadiness {
    /** The first cluster version whose releases answer {@link ControlMethods#CHECK_EMBEDDER}. */
    private static final int MIN_NODE_VERSION = 5;

    private static final long VALIDITY_MILLIS = 2000;
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterObserver cluster;
    private final LeaderContext context;
    private final String embedder;
    private boolean checking;
    private long expiryMillis = Long.MIN_VALUE;
    private @Nullable String problem;

    EmbedderReadiness(ClusterObserver cluster, String embedder) {
        this.cluster = cluster;
        this.embedder = embedder;
        context = cluster.context();
    }

    /** Returns why the latest check failed, or null. */
    @Nullable
    String findProblem() {
        return problem;
    }

    /** Returns true if a check has just passed, and starts one if there is no recent result. */
    boolean pollReadiness() {
        if (context.getNowMillis() < expiryMillis) {
            return problem == null;
        }
        if (!checking) {
            checking = true;
            List<CompletableFuture<Optional<String>>> checks = cluster.registry().getNodes().stream()
                    .filter(node -> !node.models.isEmpty()
                            && cluster.registry()
                                    .getHealth(node.descriptor.getAddress())
                                    .isUp())
                    .map(this::checkNode)
                    .toList();
            context.handleOutcome(
                    Futures.collectResults(checks),
                    problems -> recordResult(problems.stream()
                            .flatMap(Optional::stream)
                            .findFirst()
                            .orElse(null)),
                    failure -> recordResult(failure.getMessage()));
        }
        return false;
    }

    private void recordResult(@Nullable String foundProblem) {
        checking = false;
        problem = foundProblem;
        expiryMillis = context.getNowMillis() + VALIDITY_MILLIS;
    }

    private CompletableFuture<Optional<String>> checkNode(TrackedNode node) {
        String nodeLabel = "node " + node.descriptor.getName();
        if (node.versions.getNewestVersion() < MIN_NODE_VERSION) {
            return CompletableFuture.completedFuture(
                    Optional.of("the release of " + nodeLabel + " cannot check the new embedder: upgrade that node"));
        }
        ModelRecord request = ModelRecord.newBuilder().setEmbedder(embedder).build();
        return context.callNode(node.descriptor.getAddress(), ControlMethods.CHECK_EMBEDDER, request, CHECK_TIMEOUT)
                .handle((_, failure) -> Optional.ofNullable(failure)
                        .map(cause -> nodeLabel + " cannot answer queries with embedder "
                                + EmbedderNames.formatName(embedder) + ": "
                                + RpcException.fromFailure(cause).getMessage()));
    }
}
