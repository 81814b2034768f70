package com.worthwise.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.routing.queue.GatewayLoads;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Six gateways share six nodes of two partitions each. A node works off its requests in the order of their arrival, and pauses for 50
 * to 100 ms about once a second. The arrivals are Poisson processes, and all times are virtual.
 */
class AdmissionControlTest {
    private static final int NODE_COUNT = 6;
    private static final int PARTITION_COUNT = 2 * NODE_COUNT;
    private static final long MILLI = 1_000_000;

    /** Requests a second, at which the mix of {@link #createRequest} keeps the nodes 90% busy or paused. */
    private static final int CAPACITY = 5000;

    private static final long SEARCH_WORK_NANOS = 2 * MILLI;
    private static final long WRITE_WORK_NANOS = 3 * MILLI / 4;

    private final Simulation simulation = new Simulation(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<AdmissionControl> gateways = IntStream.range(0, NODE_COUNT)
            .mapToObj(index -> {
                SimulatedNode node = simulation.startNode("gateway:" + (index + 1), Settings.DEFAULTS);
                return new AdmissionControl(node.getClock(), node.getTimer());
            })
            .toList();
    private final long[] busyUntilNanos = new long[NODE_COUNT];
    private final List<Outcome> outcomes = new ArrayList<>();
    private final GatewayLoads loads = new GatewayLoads();
    private long extraLatencyNanos;
    private int batchBodyBytes = 1 << 20;

    /** What the machine of the first gateway adds to its requests. */
    private long slowGatewayNanos;

    private record Request(String workspaceId, int partition, RequestKind kind, long workNanos) {
        int getNode() {
            return partition % NODE_COUNT;
        }
    }

    private record Outcome(Request request, int gateway, long arrivalNanos, boolean served, long millis) {}

    AdmissionControlTest() {
        IntStream.range(0, NODE_COUNT).forEach(this::schedulePause);
        exchangeHeartbeats();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void refusesNothingBelowTheCapacityAlthoughEveryRequestBecomesSlower(int extraMillis) {
        startLoad(CAPACITY * 9 / 10, 40, this::createRequest);
        simulation.runFor(Duration.ofSeconds(10));
        extraLatencyNanos = extraMillis * MILLI;
        simulation.runFor(Duration.ofSeconds(35));

        assertThat(outcomes).hasSizeGreaterThan(CAPACITY * 35).allMatch(Outcome::served);
        assertThat(computePercentile(select(25, 40, RequestKind.READ), 99)).isLessThan(200 + extraMillis);
    }

    @Test
    void threeTimesTheCapacityIsServedAtTheCapacityAndRefusedQuickly() {
        startLoad(3 * CAPACITY, 40, this::createRequest);
        simulation.runFor(Duration.ofSeconds(40));
        startLoad(CAPACITY * 8 / 10, 10, this::createRequest);
        simulation.runFor(Duration.ofSeconds(15));

        List<Outcome> overload = select(15, 40, _ -> true);
        assertThat(countServed(select(15, 40, RequestKind.READ)) / 25).isGreaterThan(CAPACITY / 5 * 8 / 10);
        assertThat(countServed(overload) / 25).isGreaterThan(CAPACITY * 9 / 10);
        assertThat(select(0, 50, RequestKind.DELETE)).allMatch(Outcome::served);
        assertThat(computePercentile(select(15, 40, RequestKind.READ), 99)).isLessThan(200);
        assertThat(overload.stream()
                        .filter(outcome -> !outcome.served() && outcome.millis() >= 100)
                        .count())
                .isLessThan(overload.size() / 200);
        assertThat(select(44, 50, _ -> true)).allMatch(Outcome::served);
        for (int index = 0; index < NODE_COUNT; index++) {
            int gateway = index;
            assertThat(countServed(overload.stream()
                            .filter(outcome -> outcome.gateway() == gateway)
                            .toList()))
                    .isGreaterThan(countServed(overload) / NODE_COUNT * 3 / 4);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 60, 80})
    void gatewayOnASlowMachineRefusesNothingBelowTheCapacity(int extraMillis) {
        startLoad(CAPACITY * 7 / 10, 60, this::createRequest);
        // The host withholds its cores at times.
        for (int second = 0; second < 60; second += 2) {
            slowGatewayNanos = random.nextInt(2 * extraMillis) * MILLI;
            simulation.runFor(Duration.ofSeconds(2));
        }
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(countServed(outcomes)).isEqualTo(outcomes.size());
    }

    @ParameterizedTest
    @EnumSource(names = {"READ", "PUT", "UPDATE"})
    void floodAtAHotNodeGetsNoOtherWorkspaceRefusedAlthoughAnotherNodeIsSilent(RequestKind kind) {
        startLoad(CAPACITY / 2, 40, this::createRequest);
        simulation.runFor(Duration.ofSeconds(15));
        startLoad(2000, 25, _ -> new Request("flood", 0, kind, 5 * MILLI));
        simulation.runFor(Duration.ofSeconds(5));
        busyUntilNanos[1] = simulation.getNowNanos() + 60_000 * MILLI;
        simulation.runFor(Duration.ofSeconds(22));

        Predicate<Request> isOther = request -> !request.workspaceId().equals("flood") && request.getNode() != 1;
        Predicate<Request> isNeighbor = isOther.and(request -> request.getNode() == 0 && isSearch(request));
        assertThat(select(0, 40, isOther)).allMatch(Outcome::served);
        assertThat(computePercentile(select(20, 40, isNeighbor), 99))
                .isLessThan(2 * computePercentile(select(0, 15, isNeighbor), 99));
        assertThat(countServed(select(20, 40, isOther.negate())) / 20).isGreaterThan(50);
    }

    @Test
    void nodeThatManyWorkspacesOverloadThrottlesNoOtherPartition() {
        startLoad(CAPACITY / 2, 30, this::createRequest);
        startLoad(CAPACITY, 30, index -> createRequest("hot-" + index % 5000, 0));
        simulation.runFor(Duration.ofSeconds(35));

        List<Outcome> elsewhere = select(0, 30, request -> request.getNode() != 0);
        assertThat(elsewhere).allMatch(Outcome::served);
        assertThat(computePercentile(elsewhere, 99)).isLessThan(200);
        List<Outcome> hot = select(15, 30, request -> request.getNode() == 0);
        assertThat(countServed(hot) / 15).isGreaterThan(CAPACITY / NODE_COUNT * 9 / 10);
        assertThat(computePercentile(hot, 99)).isLessThan(500);
    }

    @Test
    void overloadOfOthersDoesNotQueueTheRegularDeletesOfALargeWorkspace() {
        startLoad(3 * CAPACITY, 40, this::createRequest);
        startLoad(240, 40, _ -> new Request("large", 0, RequestKind.DELETE, WRITE_WORK_NANOS / 4));
        extraLatencyNanos = 200 * MILLI;
        simulation.runFor(Duration.ofSeconds(60));

        List<Outcome> deletes = select(15, 40, request -> request.workspaceId().equals("large"));
        assertThat(deletes).hasSizeGreaterThan(5000).allMatch(Outcome::served);
        assertThat(computePercentile(deletes, 99)).isLessThan(2000);
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 60})
    void overloadThatMakesEveryWorkspaceBusyKeepsSearchesFast(int workspaceCount) {
        assertThat(overloadWorkspaces(workspaceCount)).isLessThan(200);
    }

    @Test
    @ExpectedToFail(value = "the gateways' limits of one flow do not converge", withExceptions = KnownFailure.class)
    void overloadFromSixWorkspacesKeepsSearchesFast() {
        long searchMillis = overloadWorkspaces(6);

        assertThat(searchMillis).isLessThan(5000);
        KnownFailure.runAssertion(() -> assertThat(searchMillis).isLessThan(200));
    }

    /** Asserts that the capacity is served, and returns the p99 of the searches. */
    private long overloadWorkspaces(int workspaceCount) {
        startLoad(3 * CAPACITY, 40, _ -> {
            int workspace = random.nextInt(workspaceCount);
            return createRequest("workspace-" + workspace, workspace % PARTITION_COUNT);
        });
        simulation.runFor(Duration.ofSeconds(45));

        assertThat(countServed(select(15, 40, _ -> true)) / 25).isGreaterThan(CAPACITY * 9 / 10);
        return computePercentile(select(15, 40, RequestKind.READ), 99);
    }

    @ParameterizedTest
    @CsvSource({"150, 2000", "300, 5000", "500, 8000"})
    void burstOfRestrictionsThatTheClusterCanServeDoesNotQueue(int extraMillis, int maxMillis) {
        startLoad(CAPACITY / 10, 40, this::createRequest);
        simulation.runFor(Duration.ofSeconds(10));
        // The rounds of writes are longer on a busy node, however many writes they carry.
        extraLatencyNanos = extraMillis * MILLI;
        startLoad(2000, 30, _ -> new Request("large", 0, RequestKind.RESTRICTION, WRITE_WORK_NANOS / 4));
        simulation.runFor(Duration.ofSeconds(40));

        List<Outcome> restrictions = select(10, 40, RequestKind.RESTRICTION);
        assertThat(restrictions).hasSizeGreaterThan(59_000).allMatch(Outcome::served);
        assertThat(computePercentile(restrictions, 99)).isLessThan(maxMillis);
    }

    @Test
    @ExpectedToFail(value = "restrictions above the capacity wait in order", withExceptions = KnownFailure.class)
    void floodOfRestrictionsAboveTheCapacityDoesNotWait() {
        startLoad(CAPACITY / 10, 30, this::createRequest);
        simulation.runFor(Duration.ofSeconds(10));
        // Long lists of readers make each restriction as costly as a put.
        startLoad(3000, 20, _ -> new Request("flood", 0, RequestKind.RESTRICTION, WRITE_WORK_NANOS));
        simulation.runFor(Duration.ofSeconds(120));

        List<Outcome> restrictions = select(10, 30, RequestKind.RESTRICTION);
        assertThat(restrictions).hasSizeGreaterThan(59_000);
        assertThat(outcomes).allMatch(Outcome::served);
        assertThat(computePercentile(select(10, 30, RequestKind.DELETE), 99)).isLessThan(1000);
        KnownFailure.runAssertion(
                () -> assertThat(computePercentile(restrictions, 99)).isLessThan(5000));
    }

    @Test
    @ExpectedToFail(value = "the queues first take the overload for a burst", withExceptions = KnownFailure.class)
    void firstSecondsOfAnOverloadKeepSearchesFast() {
        startLoad(CAPACITY / 2, 20, this::createRequest);
        simulation.runFor(Duration.ofSeconds(10));
        startLoad(5 * CAPACITY / 2, 10, this::createRequest);
        simulation.runFor(Duration.ofSeconds(20));

        KnownFailure.runAssertion(() -> assertThat(computePercentile(select(10, 13, RequestKind.READ), 99))
                .isLessThan(200));
    }

    @Test
    @ExpectedToFail(
            value = "below twice its former rate, a flow has the ordinary target",
            withExceptions = KnownFailure.class)
    void gradualFloodAtMostDoublesTheMedianOfOthers() {
        startLoad(CAPACITY / 10, 50, this::createRequest);
        simulation.runFor(Duration.ofSeconds(10));
        for (int step = 0; step < 4; step++) {
            startLoad(70, 40 - 5 * step, _ -> new Request("flood", 0, RequestKind.PUT, 5 * MILLI));
            simulation.runFor(Duration.ofSeconds(5));
        }
        simulation.runFor(Duration.ofSeconds(25));

        Predicate<Request> isNeighbor = request -> request.getNode() == 0 && isSearch(request);
        KnownFailure.runAssertion(() -> assertThat(computePercentile(select(35, 50, isNeighbor), 50))
                .isLessThanOrEqualTo(2 * computePercentile(select(0, 10, isNeighbor), 50) + 10));
    }

    @Test
    void importIsSlowedDownBeforeTheSearchesOfItsWorkspaceAreRefused() {
        List<Outcome> searches = runSearchesDuringSteadyImport();

        assertThat(countServed(searches)).isEqualTo(searches.size());
    }

    @Test
    @ExpectedToFail(value = "batches below 32 KiB are not paced", withExceptions = KnownFailure.class)
    void smallBatchesAreSlowedDownBeforeTheSearchesOfTheirWorkspaceAreRefused() {
        batchBodyBytes = 0;

        List<Outcome> searches = runSearchesDuringSteadyImport();

        KnownFailure.runAssertion(() -> assertThat(countServed(searches)).isEqualTo(searches.size()));
    }

    /** Returns the searches of the import's second half. */
    private List<Outcome> runSearchesDuringSteadyImport() {
        startLoad(50, 30, _ -> new Request("large", 0, RequestKind.BATCH, 10 * MILLI));
        startLoad(250, 30, _ -> new Request("large", 0, RequestKind.READ, 3 * MILLI));
        simulation.runFor(Duration.ofSeconds(40));
        return select(15, 30, RequestKind.READ);
    }

    @Test
    @ExpectedToFail(value = "an import starts at its full rate", withExceptions = KnownFailure.class)
    void firstSecondsOfAnImportGetNoSearchRefused() {
        importBesideSearches();

        List<Outcome> searches = select(10, 20, RequestKind.READ);
        KnownFailure.runAssertion(() -> assertThat(countServed(searches)).isEqualTo(searches.size()));
    }

    @Test
    void importThatWaitsForItsResponsesGetsTheCapacityThatSearchesLeave() {
        importBesideSearches();

        assertThat(select(0, 90, RequestKind.BATCH)).allMatch(Outcome::served);
        assertThat(select(20, 90, RequestKind.READ)).allMatch(Outcome::served);
        assertThat(computePercentile(select(20, 90, RequestKind.READ), 99)).isLessThan(200);
        // The searches and the pauses leave time for 21 batches a second.
        assertThat(select(30, 90, RequestKind.BATCH)).hasSizeGreaterThan(60 * 12);
    }

    @Test
    void importDelaysNoBatchOfAnotherWorkspace() {
        startLoad(250, 30, _ -> new Request("large", 0, RequestKind.READ, 3 * MILLI));
        startLoad(50, 30, _ -> new Request("large", 0, RequestKind.BATCH, 10 * MILLI));
        startLoad(1, 30, _ -> new Request("neighbor", 0, RequestKind.BATCH, MILLI));
        simulation.runFor(Duration.ofSeconds(45));

        List<Outcome> batches = select(0, 30, request -> request.workspaceId().equals("neighbor"));
        assertThat(batches).isNotEmpty().allMatch(outcome -> outcome.served() && outcome.millis() < 2000);
    }

    @Test
    void floodBesideManyBusyFlowsIsThrottled() {
        extraLatencyNanos = 300 * MILLI;
        startLoad(9 * 50 * NODE_COUNT, 20, index -> new Request("busy-" + index % 9, 1, RequestKind.READ, MILLI / 100));
        simulation.runFor(Duration.ofSeconds(10));
        startLoad(3000, 10, _ -> new Request("flood", 0, RequestKind.READ, 5 * MILLI));
        simulation.runFor(Duration.ofSeconds(8));

        assertThat(gateways).allMatch(gateway -> gateway.countThrottledFlows() > 0);
    }

    @Test
    void importKeepsAQuarterOfItsRateIfSearchesAreSlowForAnotherReason() {
        startLoad(250, 120, _ -> new Request("large", 0, RequestKind.READ, MILLI));
        for (int connection = 0; connection < 8; connection++) {
            sendBatches(connection, MILLI / 10, 120);
        }
        for (int second = 0; second < 120; second += 2) {
            extraLatencyNanos = 60 * MILLI + drawNanos(40 * MILLI);
            simulation.runFor(Duration.ofSeconds(2));
        }

        assertThat(outcomes).allMatch(Outcome::served);
        // Without a delay, the eight connections would send 60 batches a second.
        assertThat(select(30, 120, RequestKind.BATCH)).hasSizeGreaterThan(90 * 15);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200})
    void searchesOfALargeWorkspaceRecoverFromAShortOverload(int extraMillis) {
        extraLatencyNanos = extraMillis * MILLI;
        startLoad(250, 90, _ -> new Request("large", 0, RequestKind.READ, 2 * MILLI));
        simulation.runFor(Duration.ofSeconds(10));
        startLoad(600, 10, _ -> new Request("large", 0, RequestKind.READ, 2 * MILLI));
        simulation.runFor(Duration.ofSeconds(90));

        assertThat(computePercentile(select(30, 90, RequestKind.READ), 99)).isLessThan(200 + extraMillis);
        assertThat(countServed(select(30, 90, RequestKind.READ)))
                .isEqualTo(select(30, 90, RequestKind.READ).size());
    }

    @Test
    void burstOfPutsOnSlowDisksDoesNotStayThrottled() {
        sendBurstOnSlowDisks(RequestKind.PUT);

        List<Outcome> puts = select(10, 60, request -> request.workspaceId().equals("large"));
        assertThat(countServed(puts)).isEqualTo(puts.size()).isGreaterThan(60_000);
    }

    @Test
    void burstOfRestrictionsOnSlowDisksDoesNotWait() {
        sendBurstOnSlowDisks(RequestKind.RESTRICTION);

        assertThat(computePercentile(select(10, 20, RequestKind.RESTRICTION), 99))
                .isLessThan(2000);
    }

    @Test
    @ExpectedToFail(value = "the partition has no base latency yet", withExceptions = KnownFailure.class)
    void burstAtAnIdlePartitionWithSlowDisksDoesNotWait() {
        extraLatencyNanos = 300 * MILLI;
        startLoad(1600, 20, _ -> new Request("large", 0, RequestKind.RESTRICTION, WRITE_WORK_NANOS / 4));
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(outcomes).hasSizeGreaterThan(30_000).allMatch(Outcome::served);
        KnownFailure.runAssertion(() -> assertThat(computePercentile(select(0, 10, RequestKind.RESTRICTION), 99))
                .isLessThan(2000));
    }

    @Test
    void pauseOfTwoSecondsRefusesNothing() {
        startLoad(CAPACITY / 2, 30, this::createRequest);
        simulation.runFor(Duration.ofSeconds(10));
        // A new leader starts without the work of the old one, whose requests are sent again.
        extraLatencyNanos = 2000 * MILLI;
        for (int step = 0; step < 20; step++) {
            simulation.runFor(Duration.ofMillis(100));
            extraLatencyNanos -= 100 * MILLI;
        }
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(outcomes).allMatch(Outcome::served);
        assertThat(computePercentile(select(13, 16, _ -> true), 99)).isLessThan(200);
    }

    private void importBesideSearches() {
        startLoad(250, 90, _ -> new Request("large", 0, RequestKind.READ, 2 * MILLI));
        simulation.runFor(Duration.ofSeconds(10));
        for (int connection = 0; connection < 8; connection++) {
            sendBatches(connection, 20 * MILLI, 90);
        }
        simulation.runFor(Duration.ofSeconds(90));
    }

    private void sendBurstOnSlowDisks(RequestKind kind) {
        extraLatencyNanos = 300 * MILLI;
        startLoad(CAPACITY / 10, 60, this::createRequest);
        simulation.runFor(Duration.ofSeconds(10));
        startLoad(1600, 50, _ -> new Request("large", 0, kind, WRITE_WORK_NANOS / 4));
        simulation.runFor(Duration.ofSeconds(60));
    }

    /** One workspace has 8% of the requests, and the others follow a power law. */
    private Request createRequest(int index) {
        int workspace = index % 12 == 0 ? 0 : 1 + (int) (50_000 * Math.pow(random.nextDouble(), 2));
        return createRequest("workspace-" + workspace, workspace == 0 ? 0 : 1 + workspace % (PARTITION_COUNT - 1));
    }

    private Request createRequest(String workspaceId, int partition) {
        int percentile = random.nextInt(100);
        return percentile < 20
                ? new Request(workspaceId, partition, RequestKind.READ, drawNanos(SEARCH_WORK_NANOS))
                : new Request(
                        workspaceId,
                        partition,
                        percentile < 26 ? RequestKind.DELETE : RequestKind.PUT,
                        drawNanos(percentile < 26 ? WRITE_WORK_NANOS / 4 : WRITE_WORK_NANOS));
    }

    private static boolean isSearch(Request request) {
        return request.kind() == RequestKind.READ;
    }

    private long drawNanos(long meanNanos) {
        return (long) (random.nextExponential() * (double) meanNanos);
    }

    private void schedulePause(int node) {
        simulation.schedule(Duration.ofMillis(random.nextInt(500, 1500)), () -> {
            busyUntilNanos[node] =
                    Math.max(busyUntilNanos[node], simulation.getNowNanos()) + random.nextInt(50, 100) * MILLI;
            schedulePause(node);
        });
    }

    private void startLoad(int rate, int seconds, IntFunction<Request> createRequest) {
        scheduleArrival(0, rate, simulation.getNowNanos() + seconds * 1000L * MILLI, createRequest);
    }

    private void scheduleArrival(int index, int rate, long endNanos, IntFunction<Request> createRequest) {
        simulation.schedule(Duration.ofNanos(drawNanos(1000 * MILLI / rate)), () -> {
            if (simulation.getNowNanos() < endNanos) {
                sendRequest(random.nextInt(NODE_COUNT), createRequest.apply(index));
                scheduleArrival(index + 1, rate, endNanos, createRequest);
            }
        });
    }

    /** As with the controller, a response reflects the previous round of reports. */
    private void exchangeHeartbeats() {
        long nowMillis = simulation.getNowNanos() / MILLI;
        GatewayLoads.Summary summary = loads.computeSummary(nowMillis);
        for (int index = 0; index < NODE_COUNT; index++) {
            AdmissionControl gateway = gateways.get(index);
            loads.recordReport("gateway:" + index, gateway.isOverloaded(), gateway.getUsedLimit(), nowMillis);
            gateway.applySummary(summary);
        }
        simulation.schedule(Duration.ofMillis(250), this::exchangeHeartbeats);
    }

    /** Sends batches to the gateways in turn, each after the previous one's response. The log holds them beyond 750 ms of backlog. */
    private void sendBatches(int index, long workNanos, int endSecond) {
        if (simulation.getNowNanos() < endSecond * 1000L * MILLI) {
            sendRequest(index % NODE_COUNT, new Request("large", 0, RequestKind.BATCH, workNanos))
                    .thenRun(() -> simulation.schedule(
                            Duration.ofNanos(Math.max(0, busyUntilNanos[0] - simulation.getNowNanos() - 750 * MILLI)),
                            () -> sendBatches(index + 1, workNanos, endSecond)));
        }
    }

    /** The future completes with the response. */
    private CompletableFuture<?> sendRequest(int gatewayIndex, Request request) {
        CompletableFuture<Request> response = new CompletableFuture<>();
        AdmissionControl gateway = gateways.get(gatewayIndex);
        long arrivalNanos = simulation.getNowNanos();
        Ticket ticket = gateway.admitRequest(
                request.workspaceId(),
                request.kind(),
                request.partition(),
                request.kind() == RequestKind.BATCH ? batchBodyBytes : 0);
        CompletableFuture<?> admission = ticket.getAdmission();
        (admission == null ? CompletableFuture.completedFuture(request) : admission).whenComplete((_, refusal) -> {
            if (refusal != null) {
                recordOutcome(request, gatewayIndex, arrivalNanos, false);
                response.complete(request);
                return;
            }
            long nowNanos = simulation.getNowNanos();
            int node = request.getNode();
            busyUntilNanos[node] = Math.max(busyUntilNanos[node], nowNanos) + request.workNanos();
            long gatewayNanos = gatewayIndex == 0 && slowGatewayNanos > 0 ? drawNanos(slowGatewayNanos) : 0;
            long idleNanos = extraLatencyNanos
                    + gatewayNanos
                    + (isSearch(request) ? 2 * MILLI : random.nextLong(10, 50) * MILLI);
            long workNanos = request.kind() == RequestKind.BATCH ? 0 : busyUntilNanos[node] - nowNanos;
            simulation.schedule(Duration.ofNanos(workNanos + idleNanos), () -> {
                recordOutcome(request, gatewayIndex, arrivalNanos, true);
                gateway.finishRequest(ticket, 0, isSearch(request));
                response.complete(request);
            });
        });
        return response;
    }

    private void recordOutcome(Request request, int gateway, long arrivalNanos, boolean served) {
        outcomes.add(
                new Outcome(request, gateway, arrivalNanos, served, (simulation.getNowNanos() - arrivalNanos) / MILLI));
    }

    private List<Outcome> select(int startSecond, int endSecond, RequestKind kind) {
        return select(startSecond, endSecond, request -> request.kind() == kind);
    }

    private List<Outcome> select(int startSecond, int endSecond, Predicate<Request> filter) {
        return outcomes.stream()
                .filter(outcome -> outcome.arrivalNanos() >= startSecond * 1000L * MILLI
                        && outcome.arrivalNanos() < endSecond * 1000L * MILLI
                        && filter.test(outcome.request()))
                .toList();
    }

    private static long countServed(List<Outcome> selected) {
        return selected.stream().filter(Outcome::served).count();
    }

    /** Returns the latency of the requests that were served. */
    private static long computePercentile(List<Outcome> selected, int percent) {
        long[] millis = selected.stream()
                .filter(Outcome::served)
                .mapToLong(Outcome::millis)
                .sorted()
                .toArray();
        return millis.length == 0 ? 0 : millis[millis.length * percent / 100];
    }
}
