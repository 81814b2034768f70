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
