package com.worthwise.keyword;

import java.nio.ByteBuffer;

/** Reads the pages of one {@link TermRun}, in ascending order of their offsets within it. */
public interface RunInput {
    /** The result must have passed {@link TermRun#isIntact} or another checksum, and stay valid until the next call. */
    ByteBuffer readRange(long offset, int sizeBytes);
}
