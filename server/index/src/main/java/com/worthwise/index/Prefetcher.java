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

    /** Reads {@code groupBytes} from each of the first {@code count} of {@code addresses}, seven lines in each iteration. */
    void readGroups(long[] addresses, int count, long groupBytes) {
        long sum = 0;
        long lastLine = groupBytes - LINE_BYTES;
        for (long first = 0; first < groupBytes; first += 7 * LINE_BYTES) {
            long second = Math.min(first + LINE_BYTES, lastLine);
            long third = Math.min(first + 2 * LINE_BYTES, lastLine);
            long fourth = Math.min(first + 3 * LINE_BYTES, lastLine);
            long fifth = Math.min(first + 4 * LINE_BYTES, lastLine);
            long sixth = Math.min(first + 5 * LINE_BYTES, lastLine);
            long seventh = Math.min(first + 6 * LINE_BYTES, lastLine);
            for (int index = 0; index < count; index++) {
                long address = addresses[index];
                sum += NativeMemory.readLong(address + first)
                        + NativeMemory.readLong(address + second)
                        + NativeMemory.readLong(address + third)
                        + NativeMemory.readLong(address + fourth)
                        + NativeMemory.readLong(address + fifth)
                        + NativeMemory.readLong(address + sixth)
                        + NativeMemory.readLong(address + seventh);
            }
        }
        checksum += sum;
    }

    /** Takes a value that the caller read only to prefetch it. */
    void consumeValue(long value) {
        checksum += value;
    }
}
