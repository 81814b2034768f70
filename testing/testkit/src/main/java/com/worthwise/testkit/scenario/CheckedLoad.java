package com.worthwise.testkit.scenario;

import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.TestCluster;
import com.worthwise.testkit.history.CheckedClient;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.history.DocumentHistory;
import com.worthwise.testkit.history.HistoryChecker;
import com.worthwise.testkit.history.Probe;
import com.worthwise.testkit.history.WorkspaceHistory;
import com.worthwise.testkit.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checked traffic on a set of workspaces, with blocking methods for the phases of a scenario. */
public final class CheckedLoad {
    /** The timeout of an exact search of millions of chunks. */
    static final int LARGE_SCAN_TIMEOUT_MILLIS = 14_000;

    private static final int BATCH_SIZE = 100;
    private static final int MAX_AUDITED_DOCUMENTS_PER_WORKSPACE = 20_000;
    private static final int AUDIT_SEARCHES_PER_WORKSPACE = 5;

    private final TestCluster cluster;
    private final ClusterOperator operator;
    private final Violations violations;
    private final CheckedClient client;
    private final EventLoop loop;
    private final List<WorkspaceHistory> workspaces;
    private final CheckedTraffic traffic;
    private final int auditTimeoutMillis;

    /** Nothing else may write to the workspaces {@code workspaceIds}. The first is the busiest. */
    public CheckedLoad(
            TestCluster cluster,
            Violations violations,
            RandomGenerator random,
            List<String> workspaceIds,
            CheckedTraffic.Shape shape,
            int paragraphBytes) {
        this.cluster = cluster;
        this.violations = violations;
        operator = new ClusterOperator(cluster);
        client = new CheckedClient(
                cluster.createConnection(),
                new HistoryChecker(cluster.getClock(), violations, paragraphBytes),
                cluster.getDimensions());
        loop = client.getConnection().getLoop();
        workspaces = workspaceIds.stream().map(WorkspaceHistory::new).toList();
        auditTimeoutMillis = shape.exactSearches() ? 0 : LARGE_SCAN_TIMEOUT_MILLIS;
        traffic = new CheckedTraffic(client, cluster.getClock(), random, workspaces, shape);
    }

    /** Use the client and the histories inside {@link #runOnLoop} only. */
    public CheckedClient getClient() {
        return client;
    }

    public List<WorkspaceHistory> getWorkspaces() {
        return workspaces;
    }

    public <T> T runOnLoop(Supplier<CompletableFuture<T>> action) {
        return cluster.runOnLoop(loop, action);
    }

    public <T> T readOnLoop(Supplier<T> action) {
        return runOnLoop(() -> CompletableFuture.completedFuture(action.get()));
    }

    /** Sends {@code pageCount} new pages to {@code workspace} in batches, without retries. */
    public void addPages(WorkspaceHistory workspace, int pageCount) {
        for (int sentCount = 0; sentCount < pageCount; sentCount += BATCH_SIZE) {
            int batchSize = Math.min(BATCH_SIZE, pageCount - sentCount);
            runOnLoop(() -> {
                List<Write> writes = Stream.generate(() -> traffic.beginNewPage(workspace))
                        .limit(batchSize)
                        .toList();
                return client.sendBatch(writes);
            });
        }
    }

    public void startTraffic() {
        loop.execute(traffic::start);
    }

    /** Call it on the client's loop. */
    boolean isRunning() {
        return traffic.isRunning();
    }

    /** Stops the traffic and waits for the outcomes of its requests. */
    public void stopTraffic() {
        loop.execute(traffic::stop);
        operator.waitForValue(
                "the requests in flight",
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(readOnLoop(traffic::getInFlightCount)).filter(count -> count == 0));
    }

    public Map<String, Long> getOutcomeCounts() {
        return readOnLoop(client::getOutcomeCounts);
    }

    /** After the faults: waits until each workspace has no lag, searches it, and reads its documents back. */
    public void auditWorkspaces() {
        for (WorkspaceHistory workspace : workspaces) {
            List<DocumentHistory> documents = readOnLoop(() -> List.copyOf(workspace.getDocuments()));
            for (int index = 0; index < Math.min(AUDIT_SEARCHES_PER_WORKSPACE, documents.size()); index++) {
                DocumentHistory document = documents.get(index);
                operator.waitForValue(
                        "a complete search without lag in " + workspace,
                        ClusterOperator.RECOVERY_TIMEOUT,
                        () -> runOnLoop(() -> client.runSearch(Probe.createExactProbe(document, 0, 1000)
                                        .withExact(documents.size() < 100_000)
                                        .withTimeout(auditTimeoutMillis)))
                                .filter(CheckedLoad::isCurrent));
            }
            int stride = Math.max(1, documents.size() / MAX_AUDITED_DOCUMENTS_PER_WORKSPACE);
            for (int start = 0; start < documents.size(); start += BATCH_SIZE * stride) {
                List<DocumentHistory> batch = IntStream.iterate(
                                start, index -> index < documents.size(), index -> index + stride)
                        .limit(BATCH_SIZE)
                        .mapToObj(documents::get)
                        .toList();
                operator.waitForValue(
                        "reads in " + workspace,
                        ClusterOperator.RECOVERY_TIMEOUT,
                        () -> Optional.of(runOnLoop(() -> Futures.collectResults(
                                        batch.stream().map(client::readDocument).toList())))
                                .filter(statuses -> statuses.stream()
                                        .allMatch(status -> status == 200 || status == 404 || status == 410)));
            }
        }
    }

    /** Compares the rows of every store replica with the log, and records a violation for any difference. */
    public Operation verifyStores(Duration timeout) {
        Operation operation = operator.waitForOperation(operator.startOperation("verifications", Map.of()), timeout);
        if (!operation.isSucceeded()
                || operation.result() == null
                || operation.result().countDifferences() != 0) {
            violations.addViolation(Promise.STORES_CONVERGE, "verification ended with " + operation);
        }
        return operation;
    }

    private static boolean isCurrent(SearchResponse response) {
        return !response.partial() && response.freshness().lagMs() == 0;
    }
}
