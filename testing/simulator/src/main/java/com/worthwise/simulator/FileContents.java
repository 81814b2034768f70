package com.worthwise.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.pcollections.TreePMap;

/** The cached and the durable pages of a file. Pages are immutable, and a page of zeros is not stored. */
final class FileContents implements SimulatedDisk.Contents {
    private static final int PAGE_BYTES = 4096;
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

    private TreePMap<Long, byte[]> pages = TreePMap.empty();
    private TreePMap<Long, byte[]> durablePages = pages;
    private long sizeBytes;
    private long durableSizeBytes;

    void write(long offset, ByteBuffer source) {
        for (long position = offset; source.hasRemaining(); ) {
            int start = (int) (position % PAGE_BYTES);
            int count = Math.min(source.remaining(), PAGE_BYTES - start);
            long pageIndex = position / PAGE_BYTES;
            byte[] page = pages.getOrDefault(pageIndex, ZERO_PAGE).clone();
            source.get(page, start, count);
            pages = Arrays.equals(page, ZERO_PAGE) ? pages.minus(pageIndex) : pages.plus(pageIndex, page);
            position += count;
            sizeBytes = Math.max(sizeBytes, position);
        }
    }

    int read(long offset, ByteBuffer target) {
        long position = offset;
        while (target.hasRemaining() && position < sizeBytes) {
            int start = (int) (position % PAGE_BYTES);
            int count = (int) Math.min(Math.min(target.remaining(), PAGE_BYTES - start), sizeBytes - position);
            target.put(pages.getOrDefault(position / PAGE_BYTES, ZERO_PAGE), start, count);
            position += count;
        }
        return (int) (position - offset);
    }

    void truncate(long newSizeBytes) {
        if (newSizeBytes < sizeBytes) {
            write(newSizeBytes, ByteBuffer.allocate(PAGE_BYTES - (int) (newSizeBytes % PAGE_BYTES)));
            pages = pages.headMap(newSizeBytes / PAGE_BYTES, true);
            sizeBytes = newSizeBytes;
        }
    }

    void sync() {
        durablePages = pages;
        durableSizeBytes = sizeBytes;
    }

    /** Keeps no unsynced page in half of the cases. Otherwise each one is lost, torn or kept. */
    void loseUnsyncedWrites(RandomGenerator random) {
        TreePMap<Long, byte[]> survivors = durablePages;
        long survivingSizeBytes = durableSizeBytes;
        if (random.nextBoolean()) {
            survivingSizeBytes = sizeBytes;
            for (var page : pages.entrySet()) {
                byte[] durablePage = durablePages.getOrDefault(page.getKey(), ZERO_PAGE);
                if (!Arrays.equals(page.getValue(), durablePage) && random.nextBoolean()) {
                    survivors = survivors.plus(
                            page.getKey(),
                            random.nextBoolean() ? page.getValue() : tearPage(durablePage, page.getValue(), random));
                }
            }
        }
        pages = survivors;
        sizeBytes = Math.max(sizeBytes, durableSizeBytes);
        truncate(survivingSizeBytes);
        sync();
    }

    /** Returns a page in which each sector is either old or new. */
    private static byte[] tearPage(byte[] oldPage, byte[] newPage, RandomGenerator random) {
        byte[] page = new byte[PAGE_BYTES];
        for (int offset = 0; offset < PAGE_BYTES; offset += SECTOR_BYTES) {
            System.arraycopy(random.nextBoolean() ? oldPage : newPage, offset, page, offset, SECTOR_BYTES);
        }
        return page;
    }

    @Override
    public byte[] readBytes() {
        byte[] bytes = new byte[Math.toIntExact(sizeBytes)];
        read(0, ByteBuffer.wrap(bytes));
        return bytes;
    }

    @Override
    public FileContents createCopy() {
        FileContents copy = new FileContents();
        copy.pages = pages;
        copy.sizeBytes = sizeBytes;
        copy.sync();
        return copy;
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void corruptContents(RandomGenerator random) {
        if (pages.isEmpty()) {
            return;
        }
        List<Long> pageIndexes = new ArrayList<>(pages.keySet());
        long pageIndex = pageIndexes.get(random.nextInt(pageIndexes.size()));
        byte[] page = pages.getOrDefault(pageIndex, ZERO_PAGE).clone();
        int usedBytes = PAGE_BYTES;
        while (usedBytes > 1 && page[usedBytes - 1] == 0) {
            usedBytes--;
        }
        page[random.nextInt(usedBytes)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        pages = pages.plus(pageIndex, page);
        durablePages = durablePages.plus(pageIndex, page);
    }
}
