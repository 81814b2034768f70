package com.worthwise.keyword;

/** Receives the bytes of a {@link TermRun}, in order. */
public interface RunOutput {
    /** The caller reuses {@code bytes} after the call. */
    void appendBytes(byte[] bytes, int offset, int length);
}
