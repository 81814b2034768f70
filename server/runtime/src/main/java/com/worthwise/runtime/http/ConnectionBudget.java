package com.worthwise.runtime.http;

import com.worthwise.runtime.memory.FairPool;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the file descriptors and the memory of a server's HTTP connections. Thread-safe.
 *
 * <p>A connection is anonymous until the handler has identified its client. A new connection evicts the oldest anonymous one
 * if either limit is reached. Identified connections beyond a fixed count are charged to the handler's memory.
 */
final class ConnectionBudget {
    /** Idle connections leave the rest of the pool, so that the largest request still fits. */
    private static final double MAX_POOL_SHARE = 0.375;

    /** No idle connection gets this last fraction of the descriptors, so that no key can keep all others out. */
    private static final int RESERVE_DIVISOR = 8;

    private final int maxConnectionCount;
    /** Applies to the anonymous and to the identified connections, separately. */
    private final int maxUnchargedCount;

    private final long maxChargedBytes;
    private final FairPool.Lease memory;
    private final SequencedSet<Slot> anonymousSlots = new LinkedHashSet<>();
    private int connectionCount;
    private int unchargedCount;

    enum State {
        ANONYMOUS,
        UNCHARGED,
        CHARGED,
        /** There is no memory or descriptor for an idle connection, so it is charged to its request and closes after the response. */
        SINGLE_REQUEST,
        /** It was refused or evicted, or is closed. */
        RELEASED
    }

    ConnectionBudget(int maxConnectionCount, int unchargedConnectionCount, FairPool pool) {
        this.maxConnectionCount = maxConnectionCount;
        maxUnchargedCount = Math.max(1, unchargedConnectionCount / 2);
        maxChargedBytes = (long) (MAX_POOL_SHARE * pool.getCapacity());
        memory = pool.openLease();
        memory.tryAssignTenant(ConnectionBudget.class);
    }

    /** The slot is {@link State#RELEASED} if the connection is refused. {@code onEviction} can run on any thread. */
    Slot openSlot(Runnable onEviction) {
        Slot slot = new Slot(onEviction);
        Slot evicted = admitSlot(slot);
        if (evicted != null) {
            evicted.onEviction.run();
        }
        return slot;
    }

    private synchronized @Nullable Slot admitSlot(Slot slot) {
        Slot evicted = null;
        if (anonymousSlots.size() >= (connectionCount < maxConnectionCount ? maxUnchargedCount : 1)) {
            evicted = anonymousSlots.getFirst();
            evicted.release();
        }
        if (connectionCount < maxConnectionCount) {
            connectionCount++;
            slot.state = State.ANONYMOUS;
            anonymousSlots.add(slot);
        }
        return evicted;
    }

    /** The part of one connection. */
    final class Slot {
        private final Runnable onEviction;
        private volatile State state = State.RELEASED;
        private long chargedBytes;

        private Slot(Runnable onEviction) {
            this.onEviction = onEviction;
        }

        State getState() {
            return state;
        }

        /** Exempts an anonymous connection, which takes {@code connectionBytes}, from eviction. Returns the new state. */
        State markIdentified(long connectionBytes) {
            synchronized (ConnectionBudget.this) {
                if (!anonymousSlots.remove(this)) {
                    return state;
                }
                if (connectionCount - anonymousSlots.size()
                        > maxConnectionCount - maxConnectionCount / RESERVE_DIVISOR) {
                    state = State.SINGLE_REQUEST;
                } else if (unchargedCount < maxUnchargedCount) {
                    unchargedCount++;
                    state = State.UNCHARGED;
                } else if (memory.getAmount() + connectionBytes <= maxChargedBytes && memory.canGrow(connectionBytes)) {
                    // Unlike tryGrow, this never makes a lease that is never closed the pool's oversized one.
                    memory.addAmount(connectionBytes);
                    chargedBytes = connectionBytes;
                    state = State.CHARGED;
                } else {
                    state = State.SINGLE_REQUEST;
                }
                return state;
            }
        }

        void release() {
            synchronized (ConnectionBudget.this) {
                if (state != State.RELEASED) {
                    connectionCount--;
                    unchargedCount -= state == State.UNCHARGED ? 1 : 0;
                    anonymousSlots.remove(this);
                    memory.addAmount(-chargedBytes);
                    state = State.RELEASED;
                }
            }
        }
    }
}
