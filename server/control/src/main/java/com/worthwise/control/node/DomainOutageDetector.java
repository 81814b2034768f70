package com.worthwise.control.node;

import com.worthwise.protocol.message.NodeDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Defers the repair of a zone or rack that is down as a whole, because its data would fill the disks of the others. */
record DomainOutageDetector(long failureTimeoutMillis, long repairDelayMillis, long domainDelayMillis) {
    /** Sets {@link TrackedNode#repairDeferredUntilMillis} in each named domain of several nodes, if all are down. */
    void deferRepairs(Collection<TrackedNode> nodes, long nowMillis) {
        nodes.stream()
                .filter(node -> hasNamedDomain(node.descriptor))
                .collect(Collectors.groupingBy(node -> node.descriptor.getFailureDomain()))
                .values()
                .forEach(domainNodes -> deferDomainRepairs(domainNodes, nowMillis));
    }

    /** The default domain is the host of the node's address. It is one machine, however many nodes run there. */
    private static boolean hasNamedDomain(NodeDescriptor node) {
        String domain = node.getFailureDomain();
        return !domain.isEmpty() && !node.getAddress().startsWith(domain + ":");
    }

    /** The deadlines outlast the outage, so that the first node to return does not start the repair of the others. */
    private void deferDomainRepairs(List<TrackedNode> nodes, long nowMillis) {
        long lastHeartbeatMillis =
                nodes.stream().mapToLong(node -> node.heartbeatMillis).max().orElseThrow();
        long outageStartMillis = lastHeartbeatMillis + failureTimeoutMillis;
        if (nodes.size() < 2 || nowMillis <= outageStartMillis) {
            return;
        }
        long deadlineMillis = outageStartMillis + domainDelayMillis;
        for (TrackedNode node : nodes) {
            boolean lostBeforeOutage =
                    lastHeartbeatMillis - node.heartbeatMillis > failureTimeoutMillis + repairDelayMillis;
            node.repairDeferredUntilMillis = nowMillis > deadlineMillis
                    ? 0
                    : Math.max(
                            lostBeforeOutage ? 0 : deadlineMillis,
                            nowMillis + failureTimeoutMillis + repairDelayMillis);
        }
    }
}
