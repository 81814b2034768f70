package com.worthwise.control;

import com.worthwise.control.node.TrackedNode;
import com.worthwise.protocol.message.VersionStatus;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Raises the cluster version: every registered node first stores that the new one is required, and then that it is active.
 * The nodes' records are the only durable state, so a new leader continues from their heartbeats, and a recovery that loses
 * the controller's entries cannot lower the version.
 */
final class UpgradeCoordinator {
    private final Collection<TrackedNode> nodes;
    private final Predicate<TrackedNode> isUp;
    private VersionStatus versions = VersionStatus.getDefaultInstance();

    /** {@code nodes} is a live view of the registry. */
    UpgradeCoordinator(Collection<TrackedNode> nodes, Predicate<TrackedNode> isUp) {
        this.nodes = nodes;
        this.isUp = isUp;
    }

    /** Returns the versions that every node is to store. They are 0 before the first report. */
    VersionStatus getVersions() {
        return versions;
    }

    /** A node that has not reported to this leader has 0 for each version, so it holds back both steps. */
    void advanceVersions() {
        int active =
                Math.max(findMaximum(VersionStatus::getActiveVersion), findMinimum(VersionStatus::getRequiredVersion));
        int started =
                Math.min(findMaximum(VersionStatus::getRequiredVersion), findMinimum(VersionStatus::getNewestVersion));
        raiseVersions(active, Math.max(active, started));
    }

    /** Starts to raise the cluster to the newest version that all nodes support. A new cluster does that by itself. */
    void requireNewestVersion() {
        raiseVersions(0, findMinimum(VersionStatus::getNewestVersion));
    }

    /**
     * Returns once every node uses the newest version of its release. Until then, it throws UNAVAILABLE. It throws REJECTED,
     * and starts nothing, if a node is down or has an older release than another.
     */
    VersionStatus finalizeUpgrade() {
        int newest = findMaximum(VersionStatus::getNewestVersion);
        requireNoNode(isUp.negate(), RpcStatus.REJECTED, "start or remove the nodes that are not up");
        requireNoNode(
                node -> node.versions.getNewestVersion() < newest,
                RpcStatus.REJECTED,
                "upgrade the nodes whose release does not support cluster version " + newest);
        requireNewestVersion();
        advanceVersions();
        requireNoNode(
                node -> node.versions.getActiveVersion() < newest,
                RpcStatus.UNAVAILABLE,
                "waiting for the nodes that do not use cluster version " + newest + " yet");
        return versions;
    }

    private void requireNoNode(Predicate<TrackedNode> condition, RpcStatus status, String problem) {
        String names = nodes.stream()
                .filter(condition)
                .map(node -> node.descriptor.getName())
                .sorted()
                .collect(Collectors.joining(", "));
        if (!names.isEmpty()) {
            throw new RpcException(status, problem + ": " + names);
        }
    }

    private void raiseVersions(int active, int required) {
        versions = VersionStatus.newBuilder()
                .setActiveVersion(Math.max(versions.getActiveVersion(), active))
                .setRequiredVersion(Math.max(versions.getRequiredVersion(), required))
                .build();
    }

    private int findMinimum(ToIntFunction<VersionStatus> field) {
        return nodes.stream().map(node -> node.versions).mapToInt(field).min().orElse(0);
    }

    private int findMaximum(ToIntFunction<VersionStatus> field) {
        return nodes.stream().map(node -> node.versions).mapToInt(field).max().orElse(0);
    }
}
