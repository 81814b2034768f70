package com.worthwise.index;

/** Brings memory into the CPU's cache by reading it, since Java has no prefetch instruction. For one thread. */
final class Prefetcher {
    static final int LINE_BYTES = 64;

    /** Further lines are not prefetched. */
    private final long[] lines = new long[1536];

    private int lineCount;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the reads.
    private long checksum;

    /** The bytes must stay allocated until {@link #readQueuedLines}. */
    void queueBytes(long startAddress, long endAddress) {
        long firstLine = startAddress & -LINE_BYTES;
        int count = (int) Math.min((endAddress - firstLine + LINE_BYTES - 1) / LINE_BYTES, lines.length - lineCount);
        for (int index = 0; index < count; index++) {
            lines[lineCount + index] = firstLine + (long) index * LINE_BYTES;
        }
        lineCount += count;
    }

    /** One loop without inner ones keeps the most cache misses in flight. */
    void readQueuedLines() {
        long sum = 0;
        for (int index = 0; index < lineCount; index++) {
            sum += NativeMemory.readLong(lines[index]);
        }
        checksum += sum;
        lineCount = 0;
    }

    /** Takes a value that the caller read only to prefetch it. */
    void consumeValue(long value) {
        checksum += value;
    }
}
