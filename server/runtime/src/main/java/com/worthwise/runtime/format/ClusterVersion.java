package com.worthwise.runtime.format;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * One node's copy of the cluster version, which limits what it stores and sends, so that two releases can run side by side.
 * The controller raises it in two steps: every node first requires the new version, and only then does any node use it.
 * Thread-safe.
 */
public final class ClusterVersion {
    /** The versions at which this release runs. {@code ClusterVersionTest} records what each consists of. */
    public static final Range SUPPORTED = new Range(4, 5);

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private Consumer<State> writer = _ -> {};
    private volatile State state;

    public record Range(int oldest, int newest) {}

    /**
     * @param active the version whose formats and messages the node uses
     * @param required the version that a release must support to open the node's directory or to connect to it
     * @param newest the newest version that the node's release supports
     */
    public record State(int active, int required, int newest) {}

    /** Creates the version of an empty data directory. */
    public ClusterVersion() {
        this(new State(SUPPORTED.oldest(), SUPPORTED.oldest(), SUPPORTED.newest()));
    }

    public ClusterVersion(State state) {
        this.state = state;
    }

    /** Returns the version of a process that is not a node, which requires nothing of its peers. */
    public static ClusterVersion forClient() {
        return new ClusterVersion(new State(0, 0, SUPPORTED.newest()));
    }

    public State getState() {
        return state;
    }

    /** Returns true if this node may store and send what {@code version} introduced. Other nodes activate it at other times. */
    public boolean isActive(int version) {
        return state.active() >= version;
    }

    /** {@code stateWriter} makes each later state durable before it takes effect. */
    public synchronized void setWriter(Consumer<State> stateWriter) {
        writer = stateWriter;
    }

    /** {@code listener} runs after each change, and must not block. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /**
     * Raises the two versions, and never lowers one. A change blocks on the writer, and has no effect if that throws.
     *
     * @throws IllegalArgumentException if this release does not support one of them
     */
    public void raiseVersions(int active, int required) {
        if (active <= state.active() && required <= state.required()) {
            return;
        }
        synchronized (this) {
            int raisedActive = Math.max(state.active(), active);
            int raisedRequired = Math.max(raisedActive, Math.max(state.required(), required));
            if (raisedRequired > state.newest()) {
                throw new IllegalArgumentException("cluster version " + raisedRequired
                        + " is required, but this release supports only up to " + state.newest()
                        + ": run the release with which the upgrade was finalized");
            }
            State raised = new State(raisedActive, raisedRequired, state.newest());
            writer.accept(raised);
            state = raised;
        }
        listeners.forEach(Runnable::run);
    }
}
