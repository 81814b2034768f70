package com.worthwise.control.planner;

import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the busy time and then the data of one role's nodes. An exchange swaps two replicas, or moves one to a node
 * with fewer, so it makes neither the replica counts nor the siblings less even.
 *
 * <p>It needs a node outside a tolerance and a minimum gain. The gain in data is counted in chunks, because the size of
 * the files varies with compaction. An exchange of data never creates an imbalance of time, so the two cannot alternate.
 */
final class ExchangeRules {
    private static final double DATA_TOLERANCE = 0.18;
    private static final double MIN_DATA_GAIN_SHARE = 0.05;
    private static final long MIN_GAIN_CHUNKS = 10_000;
    private static final int MAX_COPIED_CHUNKS_PER_GAINED_CHUNK = 8;

    /** On nodes with less, uneven data costs nothing. */
    private static final double MIN_BALANCED_CHUNKS = 250_000;

    private static final double TIME_TOLERANCE = 0.2;
    private static final long MIN_GAIN_MICROS_PER_SECOND = 500_000;
    private static final double UNGROUPED_TOLERANCE = 0.1;

    /** A shard with less work sends too few messages to repay a move into its placement group. */
    private static final long MIN_GROUPED_MICROS_PER_SECOND = 2000;
    /** The nodes with which a round tries to pair one node, which bounds its work. */
    private static final int MAX_PARTNER_COUNT = 16;

    private static final String GROUPING_REASON = "joining a placement group";

    private final PlanningRound round;
    private final NodePool pool;
    private final double meanMicrosPerSecond;
    private final double toleranceMicrosPerSecond;

    private enum Measure {
        TIME,
        DATA;

        long measureNode(NodeLoad node) {
            return this == TIME ? node.busyMicrosPerSecond : node.chunkCount;
        }

        long measureSet(@Nullable ReplicaSet set) {
            return set == null
                    ? 0
                    : this == TIME
                            ? set.load().busyMicrosPerSecond()
                            : set.load().chunkCount();
        }
    }

    /** Moves {@code outgoing} from {@code heavy} to {@code light}, and {@code incoming}, if any, the other way. */
    private record Exchange(
            NodeLoad heavy,
            NodeLoad light,
            ReplicaSet outgoing,
            @Nullable ReplicaSet incoming) {
        /** Returns the higher value of the two nodes after the exchange. */
        long computePeak(Measure measure) {
            long transferred = measure.measureSet(outgoing) - measure.measureSet(incoming);
            return Math.max(measure.measureNode(heavy) - transferred, measure.measureNode(light) + transferred);
        }

        long computeGain(Measure measure) {
            return Math.max(measure.measureNode(heavy), measure.measureNode(light)) - computePeak(measure);
        }

        boolean repaysItsCopies() {
            return computeGain(Measure.DATA) * MAX_COPIED_CHUNKS_PER_GAINED_CHUNK
                    >= Measure.DATA.measureSet(outgoing) + Measure.DATA.measureSet(incoming);
        }

        boolean keepsSiblingsSpread() {
            if (incoming != null
                    && incoming.load().workspaceKey().equals(outgoing.load().workspaceKey())) {
                return true;
            }
            return outgoing.keepsSiblingsSpread(heavy, light)
                    && (incoming == null || incoming.keepsSiblingsSpread(light, heavy));
        }
    }

    ExchangeRules(PlanningRound round, NodePool pool) {
        this.round = round;
        this.pool = pool;
        meanMicrosPerSecond = pool.computeMean(Measure.TIME::measureNode);
        toleranceMicrosPerSecond = Math.max(MIN_GAIN_MICROS_PER_SECOND, TIME_TOLERANCE * meanMicrosPerSecond);
    }

    static boolean hasUnevenData(NodePool pool) {
        return pool.listAvailableNodes().stream().anyMatch(createDataOutlierFilter(pool));
    }

    /** Returns true if moving {@code set} would take a node's chunks further outside the tolerance, which exchanges would have to undo. */
    static boolean unbalancesData(NodePool pool, ReplicaSet set, NodeLoad source, NodeLoad target) {
        double mean = pool.computeMean(Measure.DATA::measureNode);
        long movedCount = set.load().chunkCount();
        return mean >= MIN_BALANCED_CHUNKS
                && movedCount >= MIN_GAIN_CHUNKS
                && target.chunkCount + movedCount > source.chunkCount
                && Math.max(
                                (double) (target.chunkCount + movedCount) - mean,
                                mean - (double) (source.chunkCount - movedCount))
                        > DATA_TOLERANCE * mean;
    }

    void balanceData() {
        if (isPoolSteady() && !awaitsMoveByCount()) {
            balanceOutliers(
                    Measure.DATA,
                    createDataOutlierFilter(pool),
                    Math.max(MIN_GAIN_CHUNKS, MIN_DATA_GAIN_SHARE * pool.computeMean(Measure.DATA::measureNode)));
        }
    }

    /**
     * Brings text or metadata to the nodes of its vectors, one exchange at a time. Every search gains, and the gain lasts, so this is
     * not subject to the {@link OptimizationBudget}.
     */
    void followVectors() {
        if (PlacementGroups.followsVectors(pool.role) && isPoolSteady()) {
            findGroupingExchange().ifPresent(exchange -> startExchange(exchange, GROUPING_REASON));
        }
    }

    void planOptimizations() {
        if (isPoolSteady()) {
            balanceOutliers(
                    Measure.TIME,
                    node -> (double) node.busyMicrosPerSecond > meanMicrosPerSecond + toleranceMicrosPerSecond,
                    toleranceMicrosPerSecond);
            if (!PlacementGroups.followsVectors(pool.role)) {
                findGroupingExchange().ifPresent(exchange -> startOptimization(exchange, GROUPING_REASON));
            }
        }
    }

    private Optional<Exchange> findGroupingExchange() {
        return pool.isCopying() || round.groups.isChanging(pool.role) || !hasManyUngroupedReplicas()
                ? Optional.empty()
                : pool.listAvailableNodes().stream()
                        .flatMap(this::listGroupingExchanges)
                        .findFirst();
    }

    private boolean hasManyUngroupedReplicas() {
        return pool.computeMean(node -> node.movableSets.stream()
                        .filter(set -> gainsFromGrouping(set, node))
                        .count())
                > UNGROUPED_TOLERANCE * pool.computeMean(node -> node.replicaCount);
    }

    private boolean gainsFromGrouping(ReplicaSet set, NodeLoad node) {
        return set.load().busyMicrosPerSecond() >= MIN_GROUPED_MICROS_PER_SECOND
                && round.groups.isOutsideGroup(set, node);
    }

    /** Returns the exchanges that bring a replica of {@code source} into its group, and take no other out of one. */
    private Stream<Exchange> listGroupingExchanges(NodeLoad source) {
        return source.movableSets.stream()
                .filter(set -> gainsFromGrouping(set, source))
                .limit(BalanceRules.MAX_CANDIDATES_PER_NODE)
                .flatMap(set -> round.groups.listPreferredAddresses(set).stream()
                        .map(pool::getLoad)
                        .filter(target -> round.isIdle(set) && pool.canMove(set, source, target))
                        .flatMap(target -> listGroupingExchanges(set, source, target)))
                .filter(exchange ->
                        exchange.keepsSiblingsSpread() && keepsTimeEven(exchange) && keepsDataEven(exchange));
    }

    private Stream<Exchange> listGroupingExchanges(ReplicaSet outgoing, NodeLoad current, NodeLoad preferred) {
        return Stream.concat(
                current.replicaCount > preferred.replicaCount
                        ? Stream.of(new Exchange(current, preferred, outgoing, null))
                        : Stream.empty(),
                preferred.movableSets.stream()
                        .filter(incoming -> round.isIdle(incoming)
                                && pool.canMove(incoming, preferred, current)
                                && round.groups.computeGain(incoming, preferred, current) >= 0)
                        .map(incoming -> new Exchange(current, preferred, outgoing, incoming)));
    }

    private boolean keepsDataEven(Exchange exchange) {
        long peak = exchange.computePeak(Measure.DATA);
        long minimum = exchange.heavy().chunkCount + exchange.light().chunkCount - peak;
        double mean = pool.computeMean(Measure.DATA::measureNode);
        return exchange.computeGain(Measure.DATA) >= 0
                || Math.max((double) peak - mean, mean - (double) minimum) <= DATA_TOLERANCE / 2 * mean;
    }

    /** A node with too few replicas receives one once it is stable, which would outdate an exchange. */
    private boolean awaitsMoveByCount() {
        double meanReplicaCount = pool.computeMean(node -> node.replicaCount);
        return pool.listAvailableNodes().stream()
                .anyMatch(node ->
                        node.node.health() != ClusterView.Health.STABLE && node.replicaCount < meanReplicaCount);
    }

    private boolean isPoolSteady() {
        if (round.view.overloaded()
                || pool.hasDomainOutage()
                || pool.isRepairing()
                || pool.isImporting()
                || round.isSplitting(pool.role)) {
            return false;
        }
        if (pool.role == Role.LOG) {
            // Concurrent moves of partitions would change the replica counts from which each derives its leaving voter.
            return pool.movableSets.size() == round.view.partitions().size() && !pool.isCopying();
        }
        double meanReplicaCount = pool.computeMean(node -> node.replicaCount);
        return !pool.isCopying()
                || pool.listAvailableNodes().stream()
                        .allMatch(node -> Math.abs(node.replicaCount - meanReplicaCount) < 1);
    }

    private static Predicate<NodeLoad> createDataOutlierFilter(NodePool pool) {
        double meanChunkCount = pool.computeMean(node -> node.chunkCount);
        double meanBytes = pool.computeMean(node -> node.sizeBytes);
        // The replacement of a lost node will take replicas from the fullest nodes, so a gain would not last.
        boolean awaitsReplacement = pool.getLoads().stream()
                .anyMatch(load -> load.node.health() == ClusterView.Health.LOST && !load.node.draining());
        double tolerance = (awaitsReplacement ? 2 : 1) * DATA_TOLERANCE;
        return node -> {
            if (Math.max((double) node.chunkCount / 2, meanChunkCount) < MIN_BALANCED_CHUNKS) {
                return false;
            }
            double chunkDeviation = Math.abs((double) node.chunkCount - meanChunkCount);
            // Bytes count only if the chunks deviate too, and not just the state of compaction.
            return chunkDeviation > tolerance * meanChunkCount
                    || (chunkDeviation > tolerance / 2 * meanChunkCount
                            && Math.abs((double) node.sizeBytes - meanBytes) > tolerance * meanBytes);
        };
    }

    private void balanceOutliers(Measure measure, Predicate<NodeLoad> outlierFilter, double minGain) {
        double mean = pool.computeMean(measure::measureNode);
        List<NodeLoad> lightestFirst = pool.listAvailableNodes().stream()
                .sorted(Comparator.comparingLong(measure::measureNode))
                .toList();
        for (NodeLoad node : lightestFirst.reversed()) {
            if (!outlierFilter.test(node) || !isSettled(node, measure)) {
                continue;
            }
            boolean heavy = (double) measure.measureNode(node) > mean;
            Optional<Exchange> best = (heavy ? lightestFirst : lightestFirst.reversed())
                    .stream()
                            .filter(partner -> isSettled(partner, measure))
                            .limit(MAX_PARTNER_COUNT)
                            .flatMap(partner ->
                                    findExchange(heavy ? node : partner, heavy ? partner : node, measure, minGain)
                                            .stream())
                            .max(Comparator.comparingInt(this::computeGroupGain));
            if (measure == Measure.TIME) {
                best.ifPresent(exchange -> startOptimization(exchange, "balancing load"));
            } else {
                best.ifPresent(exchange -> startExchange(exchange, "balancing data"));
            }
            if (best.isPresent() && pool.role == Role.LOG) {
                return;
            }
        }
    }

    private Optional<Exchange> findExchange(NodeLoad heavy, NodeLoad light, Measure measure, double minGain) {
        if ((double) (measure.measureNode(heavy) - measure.measureNode(light)) < 2 * minGain) {
            return Optional.empty();
        }
        return listExchanges(heavy, light, measure).stream()
                .filter(exchange -> (double) exchange.computeGain(measure) >= minGain
                        && (measure == Measure.TIME || exchange.repaysItsCopies())
                        && exchange.keepsSiblingsSpread()
                        && keepsTimeEven(exchange))
                .max(Comparator.comparingInt(this::computeGroupGain)
                        .thenComparingLong(exchange -> exchange.computeGain(measure)));
    }

    private int computeGroupGain(Exchange exchange) {
        ReplicaSet incoming = exchange.incoming();
        return round.groups.computeGain(exchange.outgoing(), exchange.heavy(), exchange.light())
                + (incoming == null ? 0 : round.groups.computeGain(incoming, exchange.light(), exchange.heavy()));
    }

    /** Copies, the reads of a peer that does not serve, and the cold caches of a new replica distort a node's times. */
    private boolean isSettled(NodeLoad node, Measure measure) {
        return !node.isCopying()
                && (measure == Measure.DATA
                        || (node.movableSets.size() == node.replicaCount
                                && node.movableSets.stream()
                                        .allMatch(set -> set.hasServedFor(4 * round.limits.loadWindowMillis()))));
    }

    private boolean keepsTimeEven(Exchange exchange) {
        return exchange.computeGain(Measure.TIME) >= 0
                || (double) exchange.computePeak(Measure.TIME) <= meanMicrosPerSecond + toleranceMicrosPerSecond * 0.75;
    }

    private List<Exchange> listExchanges(NodeLoad heavy, NodeLoad light, Measure measure) {
        Comparator<ReplicaSet> smallestFirst = Comparator.comparingLong(measure::measureSet);
        List<ReplicaSet> incomingSets = listCandidates(light, heavy, smallestFirst);
        List<Exchange> exchanges = new ArrayList<>();
        for (ReplicaSet outgoing : listCandidates(heavy, light, smallestFirst.reversed())) {
            if (heavy.replicaCount > light.replicaCount && isLeavingReplica(outgoing, heavy, heavy.replicaCount)) {
                exchanges.add(new Exchange(heavy, light, outgoing, null));
            }
            incomingSets.forEach(incoming -> exchanges.add(new Exchange(heavy, light, outgoing, incoming)));
        }
        return exchanges;
    }

    private List<ReplicaSet> listCandidates(NodeLoad source, NodeLoad target, Comparator<ReplicaSet> order) {
        return source.movableSets.stream()
                .filter(set -> round.isIdle(set)
                        && pool.canMove(set, source, target)
                        && isLeavingReplica(set, source, source.replicaCount + 1))
                .sorted(order)
                .limit(BalanceRules.MAX_CANDIDATES_PER_NODE)
                .toList();
    }

    /** A partition's move ends by removing the voter with the most replicas, which must be {@code source}. */
    private boolean isLeavingReplica(ReplicaSet set, NodeLoad source, int replicaCountDuringMove) {
        return set.shard() != null
                || set.listAddressesExcept(source.getAddress()).stream()
                        .allMatch(address -> pool.getReplicaCount(address) < replicaCountDuringMove);
    }

    private void startOptimization(Exchange exchange, String reason) {
        int firstIndex = round.steps.size();
        startExchange(exchange, reason);
        ReplicaSet incoming = exchange.incoming();
        round.optimizations.add(new Planner.Optimization(
                exchange.heavy().getAddress(),
                List.copyOf(round.steps.subList(firstIndex, round.steps.size())),
                exchange.outgoing().load().sizeBytes()
                        + (incoming == null ? 0 : incoming.load().sizeBytes())));
    }

    private void startExchange(Exchange exchange, String reason) {
        round.addMove(exchange.outgoing(), exchange.heavy(), exchange.light(), reason);
        ReplicaSet incoming = exchange.incoming();
        if (incoming != null) {
            round.addMove(incoming, exchange.light(), exchange.heavy(), reason);
        }
    }
}
