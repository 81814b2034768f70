package com.worthwise.control.node;

import com.worthwise.consensus.Membership;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.runtime.relay.LinkMethods;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that send heartbeats but cannot serve: no route delivers a full-size probe, or a disk operation does not end. They count as
 * silent, so they are avoided and repaired like dead ones.
 */
public final class FaultyNodeDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(FaultyNodeDetector.class);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(900);
    /** The first failures can precede the choice of a relay. */
    private static final int MAX_FAILED_PROBE_COUNT = 3;

    private static final long MAX_DISK_BLOCKED_MILLIS = 4000;

    private final LeaderContext context;
    private final NodeRegistry registry;

    public FaultyNodeDetector(LeaderContext context, NodeRegistry registry) {
        this.context = context;
        this.registry = registry;
    }

    /** Probes the nodes until the term ends. Silent voters are included, because this node may be the one that misses large messages. */
    public void start() {
        context.schedule(PROBE_INTERVAL, this::start);
        for (TrackedNode node : registry.getNodes()) {
            if (!node.descriptor.getAddress().equals(context.getAddress())) {
                probeNode(node);
            }
        }
    }

    /** Sets {@link TrackedNode#fault}. If half of the nodes are affected, the cause is not theirs, and nothing could replace them. */
    public void markFaultyNodes() {
        Collection<TrackedNode> nodes = registry.getNodes();
        boolean leaderUnreachable = isLeaderUnreachable();
        List<TrackedNode> faultyNodes = nodes.stream()
                .filter(node -> !findFault(node, leaderUnreachable).isEmpty())
                .toList();
        for (TrackedNode node : nodes) {
            String fault = 2 * faultyNodes.size() < nodes.size() ? findFault(node, leaderUnreachable) : "";
            if (node.fault.isEmpty() && !fault.isEmpty()) {
                LOGGER.warn("node {} counts as down, because {}", node.descriptor.getName(), fault);
            }
            node.fault = fault;
        }
    }

    private String findFault(TrackedNode node, boolean leaderUnreachable) {
        if (!hasContact(node)) {
            return "";
        }
        if (node.diskBlockedMillis >= MAX_DISK_BLOCKED_MILLIS) {
            return "a read or fsync of its disk is blocked";
        }
        boolean unreachable = node.descriptor.getAddress().equals(context.getAddress())
                ? leaderUnreachable
                : !leaderUnreachable && node.failedProbeCountInContact >= MAX_FAILED_PROBE_COUNT;
        return unreachable ? "other nodes cannot connect to it, or large messages to or from it are lost" : "";
    }

    /** A leader without a majority would have stepped down, so this one exchanges only small messages with it. */
    private boolean isLeaderUnreachable() {
        Membership membership = context.group.getMembership();
        long failedCount = membership.voters().stream()
                .map(voter -> registry.findNode(voter.getAddress()))
                .filter(node -> node != null && node.failedProbeCount >= MAX_FAILED_PROBE_COUNT - 1)
                .count();
        return 2 * failedCount > membership.voters().size();
    }

    /** A node that gets no responses sends its heartbeats seconds apart. */
    private boolean hasContact(TrackedNode node) {
        return node.reported
                && context.getNowMillis() - node.contactMillis <= 2 * context.limits.failureTimeoutMillis();
    }

    private void probeNode(TrackedNode node) {
        String address = node.descriptor.getAddress();
        if (!hasContact(node)) {
            node.failedProbeCountInContact = 0;
            if (!context.group.getMembership().listAddresses().contains(address)) {
                return;
            }
        }
        context.handleOutcome(
                context.callNode(address, LinkMethods.ECHO, LinkMethods.LARGE_PROBE, PROBE_TIMEOUT),
                _ -> recordProbe(node, true),
                failure -> recordProbe(node, failure.getStatus() == RpcStatus.UNAVAILABLE));
    }

    private void recordProbe(TrackedNode node, boolean answered) {
        if (answered) {
            node.failedProbeCount = 0;
            node.failedProbeCountInContact = 0;
            return;
        }
        node.failedProbeCount++;
        if (context.getNowMillis() - node.contactMillis < PROBE_INTERVAL.toMillis()) {
            node.failedProbeCountInContact++;
        }
    }
}
