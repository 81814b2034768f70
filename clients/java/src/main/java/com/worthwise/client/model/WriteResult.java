package com.worthwise.client.model;

/** An acknowledged write. {@code chunkCount} is 0 unless the write is a put. */
public record WriteResult(long version, int chunkCount) {}
