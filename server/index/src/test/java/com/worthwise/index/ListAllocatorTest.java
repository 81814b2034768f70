package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ListAllocatorTest {
    private static final int LIST_COUNT = 2000;
    private static final int GROUP_BYTES = 896;

    private final ListAllocator allocator = new ListAllocator(1 << 20);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<MemorySegment> blocks = new ArrayList<>();

    @Test
    void blocksNeverOverlapAndTheRegionsFollowTheLiveBytes() {
        int[] groupCounts = random.ints(LIST_COUNT, 1, 64).toArray();
        // This one is too large for a region.
        groupCounts[7] = ListAllocator.REGION_BYTES / GROUP_BYTES;
        for (int list = 0; list < LIST_COUNT; list++) {
            blocks.add(allocateBlock(list, groupCounts[list]));
        }
        for (double factor : new double[] {1.08, 1.08, 1.08, 1.08, 0.85, 0.7, 0.7, 0.7, 0.7}) {
            for (int list = 0; list < LIST_COUNT; list++) {
                groupCounts[list] = (int) Math.ceil(groupCounts[list] * factor);
                freeBlock(list, blocks.set(list, allocateBlock(list, groupCounts[list])));
            }
            long liveBytes = blocks.stream().mapToLong(MemorySegment::byteSize).sum();
            assertThat(allocator.getNativeBytes())
                    .isBetween(liveBytes, liveBytes + liveBytes / 8 + 2L * ListAllocator.REGION_BYTES);
        }
        for (int list = 0; list < LIST_COUNT; list++) {
            freeBlock(list, blocks.get(list));
        }
        assertThat(allocator.getNativeBytes()).isZero();
    }

    @Test
    void replacingTheBlocksOfSealedRegionsFreesTheHoles() {
        for (int list = 0; list < 2 * LIST_COUNT; list++) {
            blocks.add(allocateBlock(0, random.nextInt(1, 64)));
        }
        List<MemorySegment> removed =
                blocks.stream().filter(_ -> random.nextInt(3) == 0).toList();
        blocks.removeAll(removed);
        removed.forEach(block -> freeBlock(0, block));
        assertThat(allocator.isFragmented()).isTrue();
        long startBytes = allocator.getNativeBytes();

        allocator.sealRegions();
        blocks.sort(Comparator.comparingLong(MemorySegment::address));
        for (int list = 0; list < blocks.size(); list++) {
            freeBlock(0, blocks.set(list, allocateBlock(0, (int)
                    (blocks.get(list).byteSize() / GROUP_BYTES))));
            assertThat(allocator.getNativeBytes()).isLessThanOrEqualTo(startBytes + 2L * ListAllocator.REGION_BYTES);
        }

        assertThat(allocator.isFragmented()).isFalse();
        blocks.forEach(block -> freeBlock(0, block));
        assertThat(allocator.getNativeBytes()).isZero();
    }

    private MemorySegment allocateBlock(int list, int groupCount) {
        long sizeBytes = (long) groupCount * GROUP_BYTES;
        MemorySegment block = allocator.allocateBlock(sizeBytes);
        assertThat(block.byteSize() - (-block.address() & (Prefetcher.LINE_BYTES - 1)))
                .isGreaterThanOrEqualTo(sizeBytes);
        return block.fill((byte) list);
    }

    private void freeBlock(int list, MemorySegment block) {
        byte[] expected = new byte[(int) block.byteSize()];
        assertThat(block.mismatch(MemorySegment.ofArray(expected).fill((byte) list)))
                .isEqualTo(-1);
        allocator.freeBlock(block);
    }
}
