package com.worthwise.control;

/** What a cluster's only seed keeps outside its data directory, so that it outlasts a lost or restored disk. Thread-safe. */
public interface SeedHistory {
    /** For a node that has no storage but its data directory. */
    SeedHistory NONE = () -> false;

    /** Returns true if the operator says so, or the secret was created here and has never served a second log node. */
    boolean isClusterNew();

    /** Returns the path of the record that the controller group has other members, or an empty string. */
    default String findGrowthRecord() {
        return "";
    }

    /** Stores whether the controller group has other members. It blocks only if {@code grown} has changed. */
    default void recordGrowth(boolean grown) {}
}
