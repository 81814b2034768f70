package com.worthwise.protocol;

/** The record of overwriting restores, which {@code WriteOperation.max_overwritten_version} is compared with. */
public final class Overwrites {
    /** The first cluster version at which the log keeps that record. */
    public static final int CLUSTER_VERSION = 5;

    private Overwrites() {}
}
