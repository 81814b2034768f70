package com.worthwise.store.replica;

import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.runtime.disk.ScrubPass;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.ReplicaLoop;
import java.time.Duration;
import java.util.List;

/** Runs a {@link ScrubPass} over a replica on the background pool. Any damage rebuilds the replica. */
final class Scrubber {
    private static final Duration STEP_INTERVAL =
            Duration.ofSeconds(ScrubPass.STEP_BYTES).dividedBy(ScrubPass.BYTES_PER_SECOND);

    private final ReplicaDatabase database;
    private final ReplicaLoop loop;
    private final BackgroundBudget budget;

    Scrubber(ReplicaDatabase database, ReplicaLoop loop, BackgroundBudget budget) {
        this.budget = budget;
        this.database = database;
        this.loop = loop;
    }

    /** Runs {@code onCompletion} on the loop after the last row. */
    void startPass(Runnable onCompletion) {
        scheduleStep(new ScrubPass(database.getDatabase(), database.getAllTables()), onCompletion);
    }

    private void scheduleStep(ScrubPass pass, Runnable onCompletion) {
        if (pass.isFinished()) {
            onCompletion.run();
        } else {
            loop.schedule(
                    ScrubPass.chargeStep(budget, STEP_INTERVAL),
                    () -> loop.runInBackground(() -> runStep(pass), () -> scheduleStep(pass, onCompletion)));
        }
    }

    private static void runStep(ScrubPass pass) {
        List<ScrubPass.DamagedValue> damagedValues = pass.runStep();
        if (!damagedValues.isEmpty()) {
            throw damagedValues.getFirst().failure();
        }
    }
}
