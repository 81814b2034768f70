package com.worthwise.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.FileRead;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalVolumeTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void fileThatBypassesThePageCacheReadsItsAlignedAndUnalignedWrites(int offset) {
        byte[] content = new byte[2 * DiskFile.BLOCK_BYTES];
        ByteBuffer source = ByteBuffer.allocateDirect(3 * DiskFile.BLOCK_BYTES).alignedSlice(DiskFile.BLOCK_BYTES);
        try (DiskFile file = new LocalVolume(directory).openFile("file")) {
            file.bypassPageCache();
            for (int seed = 0; seed < 2; seed++) {
                new SplittableRandom(seed).nextBytes(content);
                file.write(offset, source.clear().put(content).flip());
                file.sync();

                ByteBuffer target = ByteBuffer.allocate(content.length);
                file.read(offset, target);
                assertThat(target.array()).isEqualTo(content);
            }
        }
    }

    /** The batches exceed the requests and the buffer of one submission, and some ranges pass the end of a file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsRandomRangesOfSeveralFiles(boolean onTmpfs) throws IOException {
        Path sharedMemory = Path.of("/dev/shm");
        Assumptions.assumeTrue(!onTmpfs || Files.isWritable(sharedMemory));
        LocalVolume volume = new LocalVolume(Files.createTempDirectory(onTmpfs ? sharedMemory : directory, "volume"));
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> contents = List.of(new byte[0], new byte[700], new byte[2_000_001]);
        List<DiskFile> files = new ArrayList<>();
        for (byte[] content : contents) {
            random.nextBytes(content);
            files.add(volume.openFile("file-" + content.length));
            files.getLast().write(0, ByteBuffer.wrap(content));
        }
        volume.deleteTree("");
        for (int round = 0; round < 10; round++) {
            List<FileRead> reads = new ArrayList<>();
            for (int count = random.nextInt(400); count > 0; count--) {
                int fileIndex = random.nextInt(files.size());
                int capacity = 1 + random.nextInt(random.nextInt(100) == 0 ? 1_500_000 : 2000);
                ByteBuffer target =
                        random.nextBoolean() ? ByteBuffer.allocate(capacity) : ByteBuffer.allocateDirect(capacity);
                reads.add(new FileRead(
                        files.get(fileIndex), random.nextInt(contents.get(fileIndex).length + 1), target.position(1)));
            }

            volume.readUncached(reads);

            for (FileRead read : reads) {
                byte[] content = contents.get(files.indexOf(read.file()));
                int length = (int) Math.min(read.target().capacity() - 1, content.length - read.offset());
                assertThat(read.target().flip().position(1))
                        .isEqualTo(ByteBuffer.wrap(content, (int) read.offset(), length));
            }
        }
        files.forEach(DiskFile::close);
        assertThatThrownBy(() -> volume.readUncached(List.of(new FileRead(files.getLast(), 0, ByteBuffer.allocate(1)))))
                .isInstanceOfSatisfying(
                        DiskException.class, e -> assertThat(e.getKind()).isEqualTo(DiskException.Kind.CLOSED));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsUnsyncedBytesWithoutFallback() {
        byte[] content = new byte[10_000];
        new SplittableRandom(1).nextBytes(content);
        ByteBuffer target = ByteBuffer.allocate(5001);
        try (DiskFile file = new LocalVolume(directory).openFile("file")) {
            file.write(0, ByteBuffer.wrap(content));

            DirectReads.tryReads(List.of(new FileRead(file, 4999, target)));
        }

        assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content, 4999, 5001));
    }

    @ParameterizedTest
    @ValueSource(ints = {5001, 20_000})
    @EnabledOnOs(OS.LINUX)
    void paddedReadWritesOnlyToThePagesOfItsTarget(int sizeBytes) {
        byte[] content = new byte[12_000];
        new SplittableRandom(1).nextBytes(content);
        int pageBytes = FileRead.ALIGNMENT;
        try (Arena arena = Arena.ofConfined();
                DiskFile file = new LocalVolume(directory).openFile("file")) {
            MemorySegment memory = arena.allocate(8L * pageBytes, pageBytes);
            ByteBuffer target = memory.asSlice(4999, sizeBytes).asByteBuffer();
            file.write(0, ByteBuffer.wrap(content));

            DirectReads.tryReads(List.of(new FileRead(file, 4999, target, true)));

            assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content, 4999, Math.min(sizeBytes, 7001)));
            assertThat(memory.asSlice(0, pageBytes).toArray(ValueLayout.JAVA_BYTE))
                    .containsOnly(0);
            assertThat(memory.asSlice((long) Math.ceilDiv(4999 + sizeBytes, pageBytes) * pageBytes)
                            .toArray(ValueLayout.JAVA_BYTE))
                    .containsOnly(0);
        }
    }
}
