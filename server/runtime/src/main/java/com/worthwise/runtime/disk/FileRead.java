package com.worthwise.runtime.disk;

import java.nio.ByteBuffer;

/**
 * The arguments of one {@link DiskFile#read} in a {@link Disk#readBatch}.
 *
 * @param padded true if the disk may write to {@code target} without a copy. It must then be native memory whose address
 *     equals {@code offset} modulo {@link #ALIGNMENT}, and the read may overwrite the rest of its first and last aligned page.
 */
public record FileRead(DiskFile file, long offset, ByteBuffer target, boolean padded) {
    public static final int ALIGNMENT = 4096;

    public FileRead(DiskFile file, long offset, ByteBuffer target) {
        this(file, offset, target, false);
    }
}
