package com.worthwise.simulator;

import com.worthwise.runtime.disk.DiskException;
import java.util.random.RandomGenerator;

/** A small file that is replaced atomically. */
final class RecordContents implements SimulatedDisk.Entry {
    private final byte[] content;
    private boolean corrupt;

    RecordContents(byte[] content) {
        this.content = content.clone();
    }

    byte[] readContent() {
        if (corrupt) {
            throw new DiskException(DiskException.Kind.CORRUPT, "checksum mismatch in a record", null);
        }
        return content.clone();
    }

    @Override
    public RecordContents createCopy() {
        RecordContents copy = new RecordContents(content);
        copy.corrupt = corrupt;
        return copy;
    }

    @Override
    public long getSizeBytes() {
        return content.length;
    }

    @Override
    public void corruptContents(RandomGenerator random) {
        corrupt = true;
    }
}
