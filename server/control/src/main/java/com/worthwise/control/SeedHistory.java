package com.worthwise.control;

/** What a cluster's only seed keeps outside its data directory, so that it outlasts a lost or restored disk. Thread-safe. */
public interface SeedHistory {
    /** For a node that has no storage but its data directory. */
    SeedHistory NONE = new SeedHistory() {
        @Override
        public boolean isSecretUnshared() {
            return false;
        }

        @Override
        public String findGrowthRecord() {
            return "";
        }

        @Override
        public void recordGrowth(boolean grown) {}
    };

    /** Returns true if the cluster secret was created on this machine, and no cluster with it has had a second log node. */
    boolean isSecretUnshared();

    /** Returns the path of the record that the controller group has other members, or an empty string. */
    String findGrowthRecord();

    /** Stores whether the controller group has other members. It blocks only if {@code grown} has changed. */
    void recordGrowth(boolean grown);
}
