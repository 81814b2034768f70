package com.worthwise.index;

/** Brings memory into the CPU's cache by reading it, since Java has no prefetch instruction. For one thread. */
final class Prefetcher {
    private static final int LINE_BYTES = 64;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the reads.
    private long checksum;

    void prefetchBytes(long startAddress, long endAddress) {
        long sum = 0;
        for (long address = startAddress & -LINE_BYTES; address < endAddress; address += LINE_BYTES) {
            sum += NativeMemory.readLong(address);
        }
        checksum += sum;
    }

    /** Reads the first {@code count} blocks in four streams, which get more bandwidth than one. */
    void prefetchBlocks(long[] addresses, int count, int blockBytes) {
        int streamLength = Math.ceilDiv(count, 4);
        long sum = 0;
        for (int index = 0; index < streamLength; index++) {
            long first = addresses[index];
            long second = addresses[Math.min(index + streamLength, count - 1)];
            long third = addresses[Math.min(index + 2 * streamLength, count - 1)];
            long fourth = addresses[Math.min(index + 3 * streamLength, count - 1)];
            for (int offset = 0; offset < blockBytes; offset += LINE_BYTES) {
                sum += NativeMemory.readLong(first + offset)
                        + NativeMemory.readLong(second + offset)
                        + NativeMemory.readLong(third + offset)
                        + NativeMemory.readLong(fourth + offset);
            }
        }
        checksum += sum;
    }

    void prefetchBytes(byte[] bytes, int start, int end) {
        long sum = bytes[end - 1];
        for (int index = start; index < end; index += LINE_BYTES) {
            sum += bytes[index];
        }
        checksum += sum;
    }

    /** Takes a value that the caller read only to prefetch it. */
    void consumeValue(long value) {
        checksum += value;
    }
}
