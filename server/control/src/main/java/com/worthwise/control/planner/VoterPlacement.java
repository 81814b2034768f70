package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.message.Role;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** From three failure domains with log nodes on, counting those that are down, none may hold a majority of a Raft group. */
public final class VoterPlacement {
    private static final int MIN_DOMAIN_COUNT = 3;
    private static final int MAX_CONTROLLER_VOTERS_PER_DOMAIN = 2;

    private VoterPlacement() {}

    static boolean isDomainMajorityForbidden(List<NodeView> nodes) {
        return listDomainSizes(nodes.stream()).size() >= MIN_DOMAIN_COUNT;
    }

    /** Returns the number of voters that the controller group should have. */
    public static int countControllerVoters(List<NodeView> nodes) {
        Collection<Long> sizes = listDomainSizes(nodes.stream().filter(node -> node.health() != Health.LOST));
        boolean majorityForbidden = isDomainMajorityForbidden(nodes);
        if (majorityForbidden && sizes.size() < MIN_DOMAIN_COUNT) {
            // A lost domain keeps a voter, so its nodes count.
            sizes = listDomainSizes(nodes.stream());
        }
        return PlannerLimits.getControllerVoterCount(sizes.stream()
                .mapToLong(size -> majorityForbidden ? Math.min(size, MAX_CONTROLLER_VOTERS_PER_DOMAIN) : size)
                .sum());
    }

    private static Collection<Long> listDomainSizes(Stream<NodeView> nodes) {
        return nodes.filter(node -> node.roles().contains(Role.LOG) && !node.draining())
                .collect(Collectors.groupingBy(NodeView::getDomain, Collectors.counting()))
                .values();
    }
}
