package com.worthwise.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.storage.file.LocalVolume;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobExtentsTest {
    private static final int FIXED_HEADER_BYTES = 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 15, 16, 17, 1000})
    void findsExactlyTheRangesWithinAnExtent(int extentCount, @TempDir Path directory) {
        SplittableRandom random = new SplittableRandom(extentCount);
        long[] addresses = new long[extentCount];
        int[] offsets = new int[extentCount + 1];
        BlobExtents.Builder builder = new BlobExtents.Builder();
        long endAddress = 7;
        for (int index = 0; index < extentCount; index++) {
            int length = 2 + random.nextInt(1 << random.nextInt(22));
            addresses[index] = endAddress + 1 + random.nextLong(1L << random.nextInt(36));
            offsets[index + 1] = offsets[index] + length;
            endAddress = addresses[index] + length;
            builder.acceptRange(addresses[index], length);
        }

        try (DiskFile file = new LocalVolume(directory).openFile("packed")) {
            BufferedFileWriter writer = new BufferedFileWriter(file, 0, ByteBuffer.allocate(4096));
            builder.build(7).writeHeader(writer);
            writer.flushBuffer();
            BlobExtents extents = BlobExtents.readHeader("packed", file);

            ByteBuffer stored = ByteBuffer.allocate((int) file.getSizeBytes() - FIXED_HEADER_BYTES);
            file.read(FIXED_HEADER_BYTES, stored);
            ByteBuffer expected = ByteBuffer.allocate(extentCount * Long.BYTES + offsets.length * Integer.BYTES);
            expected.asLongBuffer().put(addresses);
            expected.position(extentCount * Long.BYTES).asIntBuffer().put(offsets);
            assertThat(stored.clear()).isEqualTo(expected.clear());
            assertThat(extents.getEndAddress()).isEqualTo(endAddress);
            assertThat(extents.getValueBytes()).isEqualTo(offsets[extentCount]);
            for (int index = 0; index < extentCount; index++) {
                int length = offsets[index + 1] - offsets[index];
                long offset = file.getSizeBytes() + offsets[index];
                assertThat(extents.findOffset(addresses[index], length)).isEqualTo(offset);
                assertThat(extents.findOffset(addresses[index] + 1, length - 1)).isEqualTo(offset + 1);
                assertThat(extents.findOffset(addresses[index] + 1, length)).isEqualTo(-1);
                assertThat(extents.findOffset(addresses[index] - 1, 1)).isEqualTo(-1);
            }
        }
    }
}
