package com.worthwise.consensus.model;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Visits every state of one controller replica, the owner, and its two peers, within bounds on the numbers of fences and restarts. It finds
 * the long counterexamples that the random schedules of {@link RestartModel} miss.
 *
 * <p>Raft is reduced to which disks have the owner's latest write. A request takes effect at once, and its response may be lost. Any node
 * may be silent at any time, and one disk at a time may be an old copy.
 */
final class FenceModel {
    /** A condition that the model omits. */
    enum Omission {
        NONE,
        /** The owner revokes its fence because the witness is silent, and the returning voter never restarted. */
        REVOCATION_BY_WITNESS,
        /** The owner skips a silent voter that it has not fenced yet. */
        FENCE_BEFORE_RESTART,
        /** A witness keeps its fences on its disk, so that they survive a kill. */
        FENCE_ONLY_IN_MEMORY,
        /** The owner counts the exit of a process of the witness that was not the last to answer. */
        EXIT_OF_LAST_PROCESS,
        OVERLAPPING_FENCES,
        SEAL_CONFIRMED_ONCE,
        SEAL_DELETED_AT_START,
        SEAL_DISCARDED_AFTER_RECOVERY
    }

    private static final int MAX_FENCE_COUNT = 2;

    // The nodes, and the values of PHASE.
    private static final int OWNER = 2;
    private static final int RUNNING = 0;
    private static final int DOWN = 1;
    private static final int STARTING = 2;

    // The fields of each node. A fence is 2 * its number + its witness. A seal is 8 * the owner's process number + a
    // fence.
    private static final int PHASE = 0;
    private static final int LACKS_WRITE = 1;
    private static final int OLD_DISK = 2;
    private static final int FENCE = 3;
    private static final int SEAL = 4;
    private static final int STORED_SEAL = 5;
    private static final int COPIED_SEAL = 6;

    // The owner's knowledge of each peer.
    private static final int ENFORCED_FENCE = 7;
    private static final int HAS_TOKEN = 8;
    private static final int HAS_EXITED = 9;
    private static final int REPORTED = 10;
    private static final int CONFIRMED = 11;

    // The other fields of the owner.
    private static final int COPY_LACKS_WRITE = 7;
    private static final int FENCE_COUNT = 8;
    private static final int PROCESS_NUMBER = 9;

    private static final int FIELD_COUNT = 12;

    private final Omission omission;
    private final int maxRestartCount;
    private final Set<ByteBuffer> visitedStates = new HashSet<>();
    private final Queue<byte[]> pendingStates = new ArrayDeque<>();
    private byte[] state = new byte[3 * FIELD_COUNT];
    private boolean writeLost;

    FenceModel(Omission omission, int maxRestartCount) {
        this.omission = omission;
        this.maxRestartCount = maxRestartCount;
    }

    /** Returns true if the owner can satisfy the restart rule without its latest write. */
    boolean canLoseWrite() {
        pendingStates.add(state);
        while (!pendingStates.isEmpty() && !writeLost) {
            state = pendingStates.remove();
            for (int node = 0; node <= OWNER; node++) {
                visitStopsAndStarts(node);
            }
            for (int peer = 0; peer < OWNER; peer++) {
                visitPeerSteps(peer);
            }
        }
        return writeLost;
    }

    int getStateCount() {
        return visitedStates.size();
    }

    private void visitStopsAndStarts(int node) {
        if (getField(node, PHASE) != DOWN) {
            boolean allowed = node != OWNER || getField(OWNER, PROCESS_NUMBER) < maxRestartCount;
            visitStep(allowed, () -> stopNode(node, false));
            visitStep(allowed && getField(node, PHASE) == RUNNING, () -> stopNode(node, true));
            return;
        }
        visitStep(true, () -> {
            setField(node, COPIED_SEAL, getField(node, STORED_SEAL));
            if (node == OWNER) {
                setField(OWNER, COPY_LACKS_WRITE, getField(OWNER, LACKS_WRITE));
            }
        });
        visitStep(true, () -> startNode(node));
        visitStep(getField((node + 1) % 3, OLD_DISK) + getField((node + 2) % 3, OLD_DISK) == 0, () -> {
            setField(node, OLD_DISK, 1);
            setField(node, STORED_SEAL, getField(node, COPIED_SEAL));
            if (node == OWNER) {
                setField(OWNER, LACKS_WRITE, getField(OWNER, COPY_LACKS_WRITE));
            }
            startNode(node);
        });
    }

    private void visitPeerSteps(int peer) {
        int otherPeer = 1 - peer;
        boolean ownerRuns = getField(OWNER, PHASE) == RUNNING;
        boolean ownerStarts = getField(OWNER, PHASE) == STARTING;
        boolean peerAnswers = getField(peer, PHASE) != DOWN;
        visitStep(getField(peer, PHASE) == STARTING, () -> {
            setField(peer, PHASE, RUNNING);
            setField(peer, OLD_DISK, 0);
            if (omission != Omission.SEAL_DISCARDED_AFTER_RECOVERY) {
                setField(peer, SEAL, 0);
            }
        });
        visitStep(true, () -> setField(peer, LACKS_WRITE, 0));
        visitStep(ownerRuns && getField(peer, PHASE) == RUNNING && getField(otherPeer, ENFORCED_FENCE) == 0, () -> {
            setField(peer, LACKS_WRITE, 0);
            setField(otherPeer, LACKS_WRITE, 1);
            setField(OWNER, COPY_LACKS_WRITE, 1);
        });
        visitStep(
                ownerRuns
                        && getField(OWNER, FENCE_COUNT) < MAX_FENCE_COUNT
                        && (getField(otherPeer, ENFORCED_FENCE) == 0 || omission == Omission.OVERLAPPING_FENCES),
                () -> {
                    setField(OWNER, FENCE_COUNT, getField(OWNER, FENCE_COUNT) + 1);
                    setField(OWNER, FENCE, 2 * getField(OWNER, FENCE_COUNT) + peer);
                    setField(peer, ENFORCED_FENCE, getField(OWNER, FENCE));
                });
        visitStep(ownerRuns, () -> setField(OWNER, FENCE, 0));
        visitStep(ownerRuns && peerAnswers, () -> exchangeFence(peer, false));
        visitStep(ownerRuns && peerAnswers, () -> exchangeFence(peer, true));
        visitStep(
                ownerRuns
                        && getField(peer, ENFORCED_FENCE) != getField(OWNER, FENCE)
                        && (getField(peer, HAS_EXITED) == 1 || omission == Omission.REVOCATION_BY_WITNESS),
                () -> setField(peer, ENFORCED_FENCE, 0));
        visitStep(ownerStarts && peerAnswers, () -> sendReport(peer, false));
        visitStep(ownerStarts && peerAnswers, () -> sendReport(peer, true));
        visitStep(
                ownerStarts
                        && getField(peer, REPORTED) == 1
                        && (getField(otherPeer, REPORTED) == 1
                                || getField(peer, ENFORCED_FENCE) != 0
                                || getField(peer, CONFIRMED) == 1
                                || omission == Omission.FENCE_BEFORE_RESTART),
                this::finishRecovery);
    }

    private void stopNode(int node, boolean clean) {
        if (clean) {
            setField(node, STORED_SEAL, node == OWNER ? createSeal() : getField(node, SEAL));
        }
        setField(node, PHASE, DOWN);
        setField(node, SEAL, 0);
        if (node == OWNER || omission != Omission.FENCE_ONLY_IN_MEMORY) {
            setField(node, FENCE, 0);
        }
        if (node == OWNER) {
            for (int field = ENFORCED_FENCE; field < FIELD_COUNT; field++) {
                setField(0, field, 0);
                setField(1, field, 0);
            }
        } else {
            setField(node, HAS_EXITED, getField(node, HAS_EXITED) | getField(node, HAS_TOKEN));
            setField(node, HAS_TOKEN, 0);
        }
    }

    private void startNode(int node) {
        setField(node, PHASE, STARTING);
        setField(node, SEAL, getField(node, STORED_SEAL));
        if (omission != Omission.SEAL_DELETED_AT_START) {
            setField(node, STORED_SEAL, 0);
        }
        if (node == OWNER) {
            setField(OWNER, PROCESS_NUMBER, getField(OWNER, PROCESS_NUMBER) + 1);
        }
    }

    private void exchangeFence(int peer, boolean responseArrives) {
        int fence = getField(OWNER, FENCE);
        boolean fresh = getField(peer, HAS_TOKEN) == 1;
        if (fence == 0 || fence != getField(peer, FENCE)) {
            boolean accepted =
                    fresh && fence % 2 == peer && getField(peer, PHASE) == RUNNING && getField(peer, LACKS_WRITE) == 0;
            setField(peer, FENCE, accepted ? fence : 0);
            setField(peer, SEAL, 0);
        }
        if (fresh && getField(peer, FENCE) != 0) {
            setField(peer, SEAL, createSeal());
        }
        if (responseArrives) {
            setField(peer, HAS_TOKEN, 1);
            if (omission != Omission.EXIT_OF_LAST_PROCESS) {
                setField(peer, HAS_EXITED, 0);
            }
            if (getField(peer, ENFORCED_FENCE) != fence) {
                setField(peer, ENFORCED_FENCE, 0);
            }
        }
    }

    private void sendReport(int peer, boolean responseArrives) {
        if (responseArrives) {
            setField(peer, REPORTED, 1);
            setField(peer, ENFORCED_FENCE, getField(peer, FENCE));
            setField(OWNER, LACKS_WRITE, getField(OWNER, LACKS_WRITE) & getField(peer, LACKS_WRITE));
            if (getField(OWNER, SEAL) != 0 && getField(OWNER, SEAL) == getField(peer, SEAL)) {
                setField(peer, CONFIRMED, 1);
            }
        }
        if (omission != Omission.SEAL_CONFIRMED_ONCE) {
            setField(peer, SEAL, 0);
        }
    }

    private void finishRecovery() {
        writeLost |= getField(OWNER, LACKS_WRITE) == 1;
        setField(OWNER, PHASE, RUNNING);
        setField(OWNER, OLD_DISK, 0);
        setField(OWNER, SEAL, 0);
        setField(OWNER, FENCE, Math.max(getField(0, ENFORCED_FENCE), getField(1, ENFORCED_FENCE)));
        for (int peer = 0; peer < OWNER; peer++) {
            setField(peer, REPORTED, 0);
            setField(peer, CONFIRMED, 0);
        }
    }

    private int createSeal() {
        return getField(OWNER, FENCE) == 0 ? 0 : 8 * getField(OWNER, PROCESS_NUMBER) + getField(OWNER, FENCE);
    }

    private void visitStep(boolean enabled, Runnable step) {
        if (enabled) {
            byte[] previousState = state;
            state = state.clone();
            step.run();
            if (visitedStates.add(ByteBuffer.wrap(state))) {
                pendingStates.add(state);
            }
            state = previousState;
        }
    }

    private int getField(int node, int field) {
        return state[node * FIELD_COUNT + field];
    }

    private void setField(int node, int field, int value) {
        state[node * FIELD_COUNT + field] = (byte) value;
    }
}
