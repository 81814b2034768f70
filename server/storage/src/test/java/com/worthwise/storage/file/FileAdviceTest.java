package com.worthwise.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileAdviceTest {
    private static final int RANGE_BYTES = 64 << 10;

    /** The ranges are holes of a sparse file, which are not cached until they are read. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void prefetchesOnlyTheGivenRange(@TempDir Path directory) throws IOException, InterruptedException {
        assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"), "tmpfs ignores posix_fadvise");
        Path path = directory.resolve("sparse");
        try (LocalFile file = LocalFile.openFile(path, new IoStatistics().getFileSource("file"));
                FileChannel channel = FileChannel.open(path);
                Arena arena = Arena.ofConfined()) {
            file.write(32 << 20, ByteBuffer.allocate(1));
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, 4 * RANGE_BYTES, arena);
            MemorySegment range = mapping.asSlice(RANGE_BYTES, RANGE_BYTES);
            assertThat(range.isLoaded()).isFalse();

            file.advice.prefetchRange(2 * RANGE_BYTES, 0);
            file.advice.prefetchRange(RANGE_BYTES, RANGE_BYTES);
            for (int attempt = 0; attempt < 500 && !range.isLoaded(); attempt++) {
                Thread.sleep(10);
            }
            assertThat(range.isLoaded()).isTrue();
            assertThat(mapping.asSlice(2 * RANGE_BYTES, RANGE_BYTES).isLoaded()).isFalse();
        }
    }
}
