package com.worthwise.testkit.scenario;

import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import com.worthwise.testkit.load.ArrivalSchedule;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.HdrHistogram.Histogram;

/** One open-loop stream of requests. Latency counts from the scheduled time. Read the results after {@link #stopTraffic}. */
final class BulkTraffic {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(1);

    private final ScenarioRun run;
    private final ApiConnection connection;
    private final SplittableRandom random;
    private final BiFunction<ApiConnection, SplittableRandom, CompletableFuture<Reply>> sendRequest;
    private final Histogram latencyMillis = new Histogram(3);
    private final AtomicLong failedCount = new AtomicLong();

    /** The requests in flight, and one for the schedule. */
    private final AtomicLong runningCount = new AtomicLong(1);

    private volatile boolean stopped;

    BulkTraffic(ScenarioRun run, BiFunction<ApiConnection, SplittableRandom, CompletableFuture<Reply>> sendRequest) {
        this.run = run;
        this.sendRequest = sendRequest;
        connection = run.cluster.createConnection();
        random = run.random.split();
    }

    void startTraffic(double requestsPerSecond) {
        ArrivalSchedule schedule = new ArrivalSchedule(requestsPerSecond, getNowNanos(), random);
        connection.getLoop().execute(() -> sendDueRequests(schedule));
    }

    void stopTraffic() {
        stopped = true;
        run.operator.waitForValue(
                "the requests in flight",
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(runningCount.get()).filter(count -> count == 0));
    }

    Histogram getLatencyMillis() {
        return latencyMillis;
    }

    /** Partial responses count too. */
    long getFailedCount() {
        return failedCount.get();
    }

    private void sendDueRequests(ArrivalSchedule schedule) {
        if (stopped) {
            runningCount.decrementAndGet();
            return;
        }
        schedule.sendDueRequests(getNowNanos(), scheduledNanos -> {
            runningCount.incrementAndGet();
            sendRequest.apply(connection, random).thenAccept(reply -> {
                latencyMillis.recordValue((getNowNanos() - scheduledNanos) / 1_000_000);
                if (reply.status() != 200 || reply.parseTree().path("partial").asBoolean()) {
                    failedCount.incrementAndGet();
                }
                runningCount.decrementAndGet();
            });
        });
        connection.getLoop().schedule(TICK_INTERVAL, () -> sendDueRequests(schedule));
    }

    private long getNowNanos() {
        return run.cluster.getClock().getMonotonicNanos();
    }
}
