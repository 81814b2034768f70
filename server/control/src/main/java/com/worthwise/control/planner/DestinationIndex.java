package com.worthwise.control.planner;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that can receive a replica, ordered by load and grouped by failure domain, so that a search skips an excluded
 * domain in one step. Remove a node before changing its load.
 */
final class DestinationIndex {
    private final Map<String, NavigableSet<NodeLoad>> nodesByDomain = new HashMap<>();
    private final NavigableSet<NodeLoad> lightestOfDomains;
    private final Comparator<NodeLoad> order;
    private long visitCount;

    DestinationIndex(Comparator<NodeLoad> order) {
        this.order = order;
        lightestOfDomains = new TreeSet<>(order);
    }

    void addNode(NodeLoad load) {
        updateDomain(load, nodes -> nodes.add(load));
    }

    void removeNode(NodeLoad load) {
        updateDomain(load, nodes -> nodes.remove(load));
    }

    /** Returns the least loaded node that passes both filters, or null. */
    @Nullable
    NodeLoad findLightestNode(Predicate<String> domainFilter, Predicate<NodeLoad> nodeFilter) {
        NodeLoad best = null;
        for (NodeLoad lightest : lightestOfDomains) {
            visitCount++;
            if (best != null && order.compare(best, lightest) < 0) {
                break;
            }
            if (!domainFilter.test(lightest.getDomain())) {
                continue;
            }
            for (NodeLoad candidate : getNodes(lightest.getDomain())) {
                visitCount++;
                if (nodeFilter.test(candidate)) {
                    best = best == null || order.compare(candidate, best) < 0 ? candidate : best;
                    break;
                }
            }
        }
        return best;
    }

    /** Like {@link #findLightestNode}, among the nodes that {@code preference} orders first. Visits every node. */
    @Nullable
    NodeLoad findPreferredNode(
            Predicate<String> domainFilter, Predicate<NodeLoad> nodeFilter, Comparator<NodeLoad> preference) {
        List<NodeLoad> nodes = nodesByDomain.entrySet().stream()
                .filter(domain -> domainFilter.test(domain.getKey()))
                .flatMap(domain -> domain.getValue().stream())
                .toList();
        visitCount += nodes.size();
        return nodes.stream()
                .filter(nodeFilter)
                .min(preference.thenComparing(order))
                .orElse(null);
    }

    long getVisitCount() {
        return visitCount;
    }

    private void updateDomain(NodeLoad load, Consumer<NavigableSet<NodeLoad>> update) {
        NavigableSet<NodeLoad> nodes = getNodes(load.getDomain());
        if (!nodes.isEmpty()) {
            lightestOfDomains.remove(nodes.first());
        }
        update.accept(nodes);
        if (!nodes.isEmpty()) {
            lightestOfDomains.add(nodes.first());
        }
    }

    private NavigableSet<NodeLoad> getNodes(String domain) {
        return nodesByDomain.computeIfAbsent(domain, _ -> new TreeSet<>(order));
    }
}
