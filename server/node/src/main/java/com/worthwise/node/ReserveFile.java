package com.worthwise.node;

import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds disk space that a start releases, because a node cannot open its databases on a disk that is completely full. */
final class ReserveFile {
    static final String PATH = ".reserve";

    private static final Logger LOGGER = LoggerFactory.getLogger(ReserveFile.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);
    private static final long MAX_SIZE_BYTES = 32 << 20;
    private static final int BLOCK_BYTES = 256 << 10;

    private ReserveFile() {}

    /** Call it before the first write of a start. */
    static void releaseIfNeeded(Disk disk) {
        if (disk.getSpace().isNearlyFull() && disk.listDirectory("").contains(PATH)) {
            LOGGER.warn("releasing the reserved disk space in order to start: freeBytes={}", disk.getFreeBytes());
            // Unlike a deletion, which begins with a rename, this needs no space.
            try (DiskFile file = disk.openFile(PATH)) {
                file.truncate(0);
                file.sync();
            }
        }
    }

    /** Fills the file in the background, once the disk has space for it. */
    static void scheduleFill(NodeEnvironment environment) {
        environment
                .getTimer()
                .schedule(
                        CHECK_INTERVAL,
                        () -> environment.getBackgroundExecutor().execute(() -> {
                            try {
                                fillFile(environment.getDisk(), environment.createRandom());
                            } catch (DiskException e) {
                                LOGGER.debug("cannot reserve disk space: {}", e.getMessage());
                                scheduleFill(environment);
                            }
                        }));
    }

    /** The content is random, because a file system can compress zeros. */
    private static void fillFile(Disk disk, RandomGenerator random) {
        long sizeBytes = Math.min(MAX_SIZE_BYTES, disk.getSpace().getMinimumBytes());
        byte[] block = new byte[BLOCK_BYTES];
        try (DiskFile file = disk.openFile(PATH)) {
            while (file.getSizeBytes() < sizeBytes) {
                disk.getSpace().requireSpaceForCopy(BLOCK_BYTES, "fill " + PATH);
                random.nextBytes(block);
                file.write(file.getSizeBytes(), ByteBuffer.wrap(block));
                file.sync();
            }
            file.dropCachedPages();
        }
    }
}
