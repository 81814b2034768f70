package com.worthwise.control.recovery;

import com.worthwise.protocol.message.GroupMembership;

/** What a log node keeps outside its data directory, so that it outlasts a lost or restored disk. Thread-safe. */
public interface SeedHistory {
    /** For a node that has no storage but its data directory. */
    SeedHistory NONE = () -> false;

    /** Returns true if the operator says so, or the secret was created here and has never served a second log node. */
    boolean isClusterNew();

    /** Returns the stored membership of the controller group, or the default instance. */
    default GroupMembership readMembership() {
        return GroupMembership.getDefaultInstance();
    }

    /** Stores a committed membership of the controller group. It writes only if {@code membership} has changed. */
    default void recordMembership(GroupMembership membership) {}
}
