package com.worthwise.runtime;

/** The version of the on-disk format and of the protocol between nodes. */
public final class FormatVersion {
    /** Stamped on every data directory, file and database, and exchanged in the node handshake. */
    public static final int CURRENT = 1;

    private FormatVersion() {}
}
