package com.worthwise.consensus;

import com.worthwise.runtime.NodeEnvironment;

/** Hosts the Raft groups of a node on one write-ahead log. Thread-safe. */
public final class RaftHost {
    public static final long CONTROLLER_GROUP_ID = 0;

    private final NodeEnvironment environment;

    public RaftHost(NodeEnvironment environment) {
        this.environment = environment;
    }

    /** Starts the stored replica of the controller group, if any. Call it once. It blocks on the disk. */
    public <S extends StateMachine> LocalReplicas<S> openControllerReplicas(StateMachineFactory<S> factory) {
        throw new UnsupportedOperationException(environment.getAddress());
    }

    /** Starts the stored replicas of all other groups. Call it once. It blocks on the disk. */
    public <S extends StateMachine> LocalReplicas<S> openPartitionReplicas(StateMachineFactory<S> factory) {
        throw new UnsupportedOperationException(environment.getAddress());
    }
}
