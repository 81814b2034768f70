package com.worthwise.consensus.state;

import com.worthwise.consensus.replica.ConsensusSettings;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.ScrubPass;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Schedules the scrub passes of one replica. A small database is cheap to read, so the interval grows with the size, up
 * to {@code raft.scrub_interval}. Confined to the replica's event loop.
 */
public final class ReplicaScrubber {
    private static final long MIN_INTERVAL_MILLIS = 10_000;
    /** The mean read rate of a replica whose interval is between the two bounds. */
    private static final long MEAN_BYTES_PER_MILLISECOND = 16;

    private final ReplicaContext context;
    private final ReplicaState state;
    private final List<Table> tables;
    private final long maxIntervalMillis;
    private long lastPassMillis;
    /** Random before the first pass, so that replicas do not scrub together and frequent restarts skip no pass. */
    private double intervalShare;

    private long nextCheckMillis;
    private boolean running;
    private boolean requested;

    public ReplicaScrubber(ReplicaContext context, ReplicaState state, List<Table> tables) {
        this.context = context;
        this.state = state;
        this.tables = Stream.concat(Stream.of(RowFormat.FORMAT_TABLE), tables.stream())
                .toList();
        maxIntervalMillis = context.host()
                .environment
                .getSettings()
                .get(ConsensusSettings.SCRUB_INTERVAL)
                .toMillis();
        lastPassMillis = context.getNowMillis();
        nextCheckMillis = lastPassMillis;
        intervalShare = context.random().nextDouble();
    }

    /** Makes a pass due, because a member of the group has found damage. */
    public void requestPass() {
        requested |= !running;
    }

    public void startPassIfDue() {
        long nowMillis = context.getNowMillis();
        if (running || (!requested && nowMillis < nextCheckMillis)) {
            return;
        }
        long sizeMillis = requested ? 0 : state.database.getSizeBytes() / MEAN_BYTES_PER_MILLISECOND;
        long intervalMillis = Math.min(Math.max(sizeMillis, MIN_INTERVAL_MILLIS), maxIntervalMillis);
        nextCheckMillis = lastPassMillis + (long) (intervalShare * intervalMillis);
        if (nowMillis >= nextCheckMillis) {
            running = true;
            requested = false;
            runStep(new ScrubPass(state.database, tables));
        }
    }

    private void runStep(ScrubPass pass) {
        Futures.handleOnLoop(
                CompletableFuture.supplyAsync(
                        pass::runStep, context.host().environment.getBackgroundExecutor()),
                context.loop(),
                damagedValues -> repairValues(pass, damagedValues.iterator()),
                failure -> {
                    throw failure instanceof DiskException disk ? disk : new IllegalStateException(failure);
                });
    }

    /** The next pass repeats a repair that fails. */
    private void repairValues(ScrubPass pass, Iterator<ScrubPass.DamagedValue> values) {
        if (values.hasNext()) {
            state.machine
                    .repairValue(values.next())
                    .whenComplete((_, _) -> context.loop().execute(() -> repairValues(pass, values)));
        } else if (pass.isFinished()) {
            context.host().metrics.scrubPasses.increment();
            running = false;
            intervalShare = 1;
            lastPassMillis = context.getNowMillis();
        } else {
            long nowNanos = context.host().environment.getClock().getMonotonicNanos();
            context.loop()
                    .schedule(
                            ScrubPass.chargeStep(
                                    context.host().environment.getBackgroundBudget(),
                                    context.host().scrubThrottle.chargeUnits(ScrubPass.STEP_BYTES, nowNanos)),
                            () -> runStep(pass));
        }
    }
}
