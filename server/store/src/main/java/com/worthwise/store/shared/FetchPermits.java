package com.worthwise.store.shared;

import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the full-size feed batches that the replicas of a node fetch or hold at once. Thread-safe. A permit expires while
 * its source is silent, so that one paused log node cannot stall the replicas that fetch from others.
 */
public final class FetchPermits {
    private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(250);

    private final EventLoop timer;
    private final int maxCount;
    private final Queue<Permit> waitingPermits = new ArrayDeque<>();
    private int heldCount;

    FetchPermits(EventLoop timer, int maxCount) {
        this.timer = timer;
        this.maxCount = maxCount;
    }

    /** The right to one batch, from its request until it is applied. */
    public final class Permit {
        private final Consumer<Permit> onGranted;
        private boolean held;
        private boolean answered;
        private boolean released;

        private Permit(Consumer<Permit> onGranted) {
            this.onGranted = onGranted;
        }

        /** Holds the permit until {@link #release}, also if it had expired. */
        public void recordResponse() {
            synchronized (FetchPermits.this) {
                answered = true;
                setHeld(!released);
            }
        }

        public void release() {
            synchronized (FetchPermits.this) {
                released = true;
                setHeld(false);
                waitingPermits.remove(this);
            }
            grantPermits();
        }

        private void expireIfUnanswered() {
            synchronized (FetchPermits.this) {
                setHeld(held && answered);
            }
            grantPermits();
        }

        private void setHeld(boolean nextHeld) {
            heldCount += Boolean.compare(nextHeld, held);
            held = nextHeld;
        }
    }

    /** Calls {@code onGranted}, which must not block, on any thread and in the order of the requests. */
    public Permit requestPermit(Consumer<Permit> onGranted) {
        Permit permit = new Permit(onGranted);
        synchronized (this) {
            waitingPermits.add(permit);
        }
        grantPermits();
        return permit;
    }

    private void grantPermits() {
        for (Permit permit = takeGrantedPermit(); permit != null; permit = takeGrantedPermit()) {
            timer.schedule(SILENCE_TIMEOUT, permit::expireIfUnanswered);
            permit.onGranted.accept(permit);
        }
    }

    private synchronized @Nullable Permit takeGrantedPermit() {
        Permit permit = heldCount < maxCount ? waitingPermits.poll() : null;
        if (permit != null) {
            permit.setHeld(true);
        }
        return permit;
    }
}
