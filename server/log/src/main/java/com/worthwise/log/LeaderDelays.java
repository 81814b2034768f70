package com.worthwise.log;

import com.worthwise.consensus.host.RaftHost;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.routing.ControllerLink;
import com.worthwise.runtime.NodeEnvironment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Reports what delays the requests to this node's leaders, so that the controller can tell a slow node. Thread-safe. */
final class LeaderDelays implements ControllerLink.Participant {
    /** The slowest version checks of an interval take about this many times their mean. */
    private static final int TAIL_FACTOR = 3;

    private final NodeEnvironment environment;
    private final RaftHost raftHost;
    private final LongAdder checkCount = new LongAdder();
    private final LongAdder checkMillis = new LongAdder();
    private CompletableFuture<Long> workerProbe = CompletableFuture.completedFuture(0L);
    private long probeStartMillis;

    LeaderDelays(NodeEnvironment environment, RaftHost raftHost) {
        this.environment = environment;
        this.raftHost = raftHost;
    }

    /** Returns {@code check}, which has just begun. One that fails is not counted, since it can have waited for an election. */
    <R> CompletableFuture<R> trackVersionCheck(CompletableFuture<R> check) {
        if (check.isDone()) {
            checkCount.increment();
            return check;
        }
        long startMillis = getNowMillis();
        check.thenRun(() -> {
            checkCount.increment();
            checkMillis.add(getNowMillis() - startMillis);
        });
        return check;
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        long meanCheckMillis = checkMillis.sumThenReset() / Math.max(1, checkCount.sumThenReset());
        heartbeat.setDelayMillis(
                raftHost.getWalSyncDuration().toMillis() + measureWorkerDelayMillis() + TAIL_FACTOR * meanCheckMillis);
    }

    /** Returns how long an empty task, submitted at the previous heartbeat, waited or has waited for a worker. */
    private long measureWorkerDelayMillis() {
        long delayMillis = workerProbe.getNow(getNowMillis()) - probeStartMillis;
        if (workerProbe.isDone()) {
            probeStartMillis = getNowMillis();
            workerProbe = CompletableFuture.supplyAsync(this::getNowMillis, environment.getWorkerExecutor());
        }
        return delayMillis;
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
