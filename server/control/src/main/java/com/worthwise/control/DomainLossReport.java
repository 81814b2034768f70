package com.worthwise.control;

import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.Role;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds, for each failure domain, the first component that would be unavailable if that domain were lost now. */
final class DomainLossReport {
    private final Map<String, String> domainsByAddress = new HashMap<>();
    private final Map<String, String> problemsByDomain = new HashMap<>();
    private final Set<String> redundantDomains = new HashSet<>();

    DomainLossReport(List<NodeView> nodes) {
        nodes.forEach(node -> domainsByAddress.put(node.address(), node.getDomain()));
        redundantDomains.addAll(domainsByAddress.values());
        List<String> gatewayAddresses = nodes.stream()
                .filter(node ->
                        node.roles().contains(Role.GATEWAY) && node.health().isUp())
                .map(NodeView::address)
                .toList();
        requireCount(1, gatewayAddresses, "no gateway would be up");
    }

    void requireMajority(String groupName, GroupView group, List<String> servingAddresses) {
        long voterCount =
                group.members().stream().filter(member -> !member.learner()).count();
        requireCount(voterCount / 2 + 1, servingAddresses, groupName + " would have no majority");
    }

    void requireReplica(String shardName, List<String> servingAddresses) {
        requireCount(1, servingAddresses, shardName + " would have no serving replica");
    }

    List<ClusterStatus.FailureDomain> listDomains() {
        return domainsByAddress.values().stream()
                .distinct()
                .sorted()
                .map(domain -> ClusterStatus.FailureDomain.newBuilder()
                        .setName(domain)
                        .setLossProblem(problemsByDomain.getOrDefault(domain, ""))
                        .build())
                .toList();
    }

    private void requireCount(long requiredCount, List<String> addresses, String problem) {
        List<String> domains = addresses.stream()
                .map(address -> domainsByAddress.getOrDefault(address, address))
                .toList();
        // A component that is already unavailable stays so without any domain.
        for (String domain : Set.copyOf(domains.size() < requiredCount ? redundantDomains : domains)) {
            if (domains.size() - Collections.frequency(domains, domain) < requiredCount
                    && redundantDomains.remove(domain)) {
                problemsByDomain.put(domain, problem);
            }
        }
    }
}
