package com.worthwise.storage.blob;

import java.util.Arrays;

/** The values of one blob file that rows refer to. For use by one thread. */
final class LiveBlobs {
    private static final int LENGTH_BITS = 26;

    static final int MAX_VALUE_BYTES = (1 << LENGTH_BITS) - 1;
    /** The bound on the distance between the addresses of one file. */
    static final long MAX_ADDRESS_SPAN = Long.MAX_VALUE >> LENGTH_BITS;

    final BlobFile file;

    /** The address relative to the file's start in the high bits, and the length in the low ones. */
    private long[] entries = new long[16];

    private int entryCount;
    private long liveBytes;

    interface RangeConsumer {
        void acceptRange(long address, int length);
    }

    LiveBlobs(BlobFile file) {
        this.file = file;
    }

    void addValue(BlobReference reference) {
        if (entryCount == entries.length) {
            entries = Arrays.copyOf(entries, entryCount + entryCount / 2);
        }
        entries[entryCount++] = ((reference.address() - file.startAddress) << LENGTH_BITS) | reference.length();
        liveBytes += reference.length();
    }

    long getLiveBytes() {
        return liveBytes;
    }

    long getGarbageBytes() {
        return file.getValueBytes() - liveBytes;
    }

    /** Passes each run of values with consecutive addresses to {@code consumer}, in address order. */
    void visitRanges(RangeConsumer consumer) {
        Arrays.sort(entries, 0, entryCount);
        int index = 0;
        while (index < entryCount) {
            long start = entries[index] >> LENGTH_BITS;
            int length = 0;
            while (index < entryCount && entries[index] >> LENGTH_BITS == start + length) {
                length += (int) (entries[index++] & MAX_VALUE_BYTES);
            }
            consumer.acceptRange(file.startAddress + start, length);
        }
    }
}
