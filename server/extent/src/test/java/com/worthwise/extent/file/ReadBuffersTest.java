package com.worthwise.extent.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReadBuffersTest {
    /** The reads take more than the blocks of the process, so later ones are on the heap. */
    @Test
    void nativeBuffersAndTheirPaddingNeverOverlap() {
        DiskFile file = new Simulation(1)
                .startNode("node:1", Settings.DEFAULTS)
                .getDisk()
                .openFile("file");
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, Long> endsByStart = new TreeMap<>();
        int heapCount = 0;
        try (ReadBuffers first = new ReadBuffers();
                ReadBuffers second = new ReadBuffers()) {
            for (int index = 0; index < 1000; index++) {
                int sizeBytes = 1 + random.nextInt(1 << random.nextInt(8, 22));
                FileRead read =
                        (random.nextBoolean() ? first : second).createRead(file, random.nextInt(1 << 30), sizeBytes);
                assertThat(read.target().remaining()).isEqualTo(sizeBytes);
                if (!read.target().isDirect()) {
                    assertThat(read.padded()).isFalse();
                    heapCount++;
                    continue;
                }
                long address = MemorySegment.ofBuffer(read.target()).address();
                long alignment = read.padded() ? FileRead.ALIGNMENT : 1;
                assertThat(address % alignment).isEqualTo(read.offset() % alignment);
                assertThat(endsByStart.put(
                                address - address % alignment,
                                Math.ceilDiv(address + sizeBytes, alignment) * alignment))
                        .isNull();
            }
        }

        assertThat(heapCount).isBetween(1, 900);
        endsByStart
                .tailMap(endsByStart.firstKey(), false)
                .forEach((start, _) ->
                        assertThat(endsByStart.lowerEntry(start).getValue()).isLessThanOrEqualTo(start));
    }
}
