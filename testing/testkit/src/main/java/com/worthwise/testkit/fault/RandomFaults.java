package com.worthwise.testkit.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects episodes of one or two overlapping faults, drawn from a seed. A disk is lost or rolled back only while the
 * cluster is healthy, because the promises cover the loss of one copy of the log at a time.
 */
public final class RandomFaults {
    private static final List<String> ROLES = List.of("log", "text", "metadata", "vector", "gateway");
    private static final List<String> SPLIT_STORES = List.of("log", "text", "metadata", "vector", "vector");
    private static final List<String> EMBEDDER_FAULT_RATES = List.of(
            "error_rate", "throttle_rate", "short_batch_rate", "shuffle_rate", "wrong_dimensions_rate", "nan_rate");
    private static final int MAX_SPLIT_COUNT = 40;

    private final TestCluster cluster;
    private final ClusterOperator operator;
    private final RandomGenerator random;
    private final List<FaultKind> kinds;
    private final List<String> workspaceIds;
    private final Duration maxFaultDuration;
    private final Consumer<String> eventLog;
    private final Map<FaultKind, Long> faultCounts = new EnumMap<>(FaultKind.class);
    private final Set<String> nodesWithSavedDisk = new HashSet<>();
    private final Set<String> affectedNodes = new HashSet<>();

    /** {@code workspaceIds} are the candidates for splits. {@code eventLog} receives a line for each fault. */
    public RandomFaults(
            TestCluster cluster,
            RandomGenerator random,
            List<FaultKind> kinds,
            List<String> workspaceIds,
            Duration maxFaultDuration,
            Consumer<String> eventLog) {
        this.cluster = cluster;
        this.operator = new ClusterOperator(cluster);
        this.random = random;
        this.kinds = List.copyOf(kinds);
        this.workspaceIds = List.copyOf(workspaceIds);
        this.maxFaultDuration = maxFaultDuration;
        this.eventLog = eventLog;
    }

    /** Injects faults for at least {@code duration}. Every fault has ended on return. */
    public void injectFaults(Duration duration) {
        long endNanos = cluster.getClock().getMonotonicNanos() + duration.toNanos();
        List<FaultKind> remainingKinds = new ArrayList<>();
        while (cluster.getClock().getMonotonicNanos() < endNanos) {
            // Drawing without replacement makes a short run cover as many kinds as possible.
            if (remainingKinds.isEmpty()) {
                remainingKinds.addAll(kinds);
                Collections.shuffle(remainingKinds, random);
            }
            runEpisode(remainingKinds.removeLast());
        }
    }

    public Map<FaultKind, Long> getFaultCounts() {
        return new EnumMap<>(faultCounts);
    }

    private void runEpisode(FaultKind kind) {
        if (isDiskFault(kind)) {
            // The controller's view lags, so it can still show a node that has just restarted as healthy.
            cluster.waitFor(Duration.ofSeconds(2));
            operator.waitUntilHealthy();
        }
        affectedNodes.clear();
        List<Runnable> recoveries = new ArrayList<>(List.of(beginFault(kind)));
        FaultKind secondKind = chooseElement(kinds);
        if (secondKind != kind
                && kind != FaultKind.KILL_ALL
                && secondKind != FaultKind.KILL_ALL
                && !isDiskFault(secondKind)
                && random.nextBoolean()) {
            cluster.waitFor(chooseDuration().dividedBy(4));
            recoveries.add(beginFault(secondKind));
        }
        cluster.waitFor(chooseDuration());
        Collections.shuffle(recoveries, random);
        recoveries.forEach(Runnable::run);
        eventLog.accept("faults ended");
        cluster.waitFor(chooseDuration().dividedBy(2));
    }

    /** Starts a fault and returns the action that ends it. */
    private Runnable beginFault(FaultKind kind) {
        faultCounts.merge(kind, 1L, Long::sum);
        String node = chooseNode();
        eventLog.accept(kind + " " + node);
        return switch (kind) {
            case EMPTY_DISK, OLD_DISK -> replaceDisk(kind, node);
            case KILL_ALL -> {
                listNodes().forEach(cluster::killNode);
                yield () -> listNodes().forEach(cluster::startNode);
            }
            case KILL, PAUSE -> cluster.beginOutage(kind, node);
            case PARTITION, ONE_WAY_PARTITION -> partitionNode(node, kind == FaultKind.ONE_WAY_PARTITION);
            case MESSAGE_FAULTS -> {
                cluster.setMessageFaults(true);
                yield () -> cluster.setMessageFaults(false);
            }
            case CLOCK_JUMP -> {
                Duration offset = Duration.ofSeconds(random.nextInt(-3600, 3600));
                cluster.jumpClock(node, offset);
                yield () -> cluster.jumpClock(node, offset.negated());
            }
            case EMBEDDER_FAULTS -> {
                setEmbedderFaultRates(0.1);
                yield () -> setEmbedderFaultRates(0);
            }
            case EMBEDDER_STALL -> {
                operator.configureEmbedder(Map.of("max_inputs_per_second", 0));
                yield () -> operator.configureEmbedder(Collections.singletonMap("max_inputs_per_second", null));
            }
            case SPLIT -> {
                if (faultCounts.getOrDefault(kind, 0L) <= MAX_SPLIT_COUNT) {
                    String workspaceId = random.nextBoolean() ? workspaceIds.getFirst() : chooseElement(workspaceIds);
                    operator.tryStartOperation(
                            "splits",
                            new TreeMap<>(Map.of("store", chooseElement(SPLIT_STORES), "workspace_id", workspaceId)));
                }
                yield () -> {};
            }
            case COMPACTION -> {
                operator.tryStartOperation("compactions", Map.of());
                yield () -> {};
            }
        };
    }

    private Runnable replaceDisk(FaultKind kind, String node) {
        cluster.killNode(node);
        if (kind == FaultKind.EMPTY_DISK) {
            cluster.emptyDisk(node);
        } else if (kind == FaultKind.OLD_DISK) {
            if (nodesWithSavedDisk.add(node)) {
                cluster.saveDisk(node);
                cluster.startNode(node);
                cluster.waitFor(maxFaultDuration.dividedBy(2));
                operator.waitUntilHealthy();
                cluster.killNode(node);
            }
            cluster.restoreDisk(node);
        }
        return () -> cluster.startNode(node);
    }

    /** Cuts {@code node} off from all other nodes, or in a third of the cases from a random half of them. */
    private Runnable partitionNode(String node, boolean oneWay) {
        boolean outbound = random.nextBoolean();
        boolean complete = random.nextInt(3) != 0;
        for (String other : listNodes()) {
            if (!other.equals(node) && (complete || random.nextBoolean())) {
                if (outbound || !oneWay) {
                    cluster.blockLink(node, other);
                }
                if (!outbound || !oneWay) {
                    cluster.blockLink(other, node);
                }
            }
        }
        return cluster::healPartitions;
    }

    private void setEmbedderFaultRates(double rate) {
        Map<String, Double> fields = new TreeMap<>();
        EMBEDDER_FAULT_RATES.forEach(field -> fields.put(field, rate));
        operator.configureEmbedder(fields);
    }

    /** Returns a node that this episode has not affected yet, a log node in at least half of the cases. */
    private String chooseNode() {
        List<String> candidates = (random.nextBoolean() ? cluster.listNodes("log") : listNodes())
                .stream().filter(node -> !affectedNodes.contains(node)).toList();
        String node = candidates.isEmpty() ? "" : chooseElement(candidates);
        affectedNodes.add(node);
        return node;
    }

    private List<String> listNodes() {
        return ROLES.stream()
                .flatMap(role -> cluster.listNodes(role).stream())
                .distinct()
                .toList();
    }

    /** Short faults, which race with elections and retries, are the most likely. */
    private Duration chooseDuration() {
        return Duration.ofMillis(100 + (long) (maxFaultDuration.toMillis() * Math.pow(random.nextDouble(), 2)));
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static boolean isDiskFault(FaultKind kind) {
        return kind == FaultKind.EMPTY_DISK || kind == FaultKind.OLD_DISK;
    }
}
