package com.worthwise.runtime.disk;

import java.nio.ByteBuffer;

/** The arguments of one {@link DiskFile#read} in a {@link Disk#readBatch}. */
public record FileRead(DiskFile file, long offset, ByteBuffer target) {}
