package com.worthwise.node;

import com.worthwise.control.SeedHistory;
import com.worthwise.runtime.SecretOrigin;
import com.worthwise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link SeedHistory} beside the cluster secret, which several clusters can share. Thread-safe. */
final class SeedHistoryFiles implements SeedHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeedHistoryFiles.class);

    private final Path secretFile;
    private final Path growthFile;
    private final Path newClusterFile;
    private final String address;
    private @Nullable Boolean recordedGrowth;

    SeedHistoryFiles(Path secretFile, Path dataDirectory, String clusterId, String address) {
        newClusterFile = dataDirectory.resolve(SecretOrigin.NEW_CLUSTER_FILE_NAME);
        this.secretFile = secretFile.toAbsolutePath();
        this.address = address;
        growthFile = Path.of(this.secretFile + ".grown-"
                + UUID.nameUUIDFromBytes((clusterId + address).getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public boolean isClusterNew() {
        return Files.exists(newClusterFile) || SecretOrigin.isUnshared(secretFile);
    }

    @Override
    public String findGrowthRecord() {
        return Files.exists(growthFile) && !Files.exists(newClusterFile) ? growthFile.toString() : "";
    }

    @Override
    public synchronized void recordGrowth(boolean grown) {
        if (recordedGrowth != null && recordedGrowth == grown) {
            return;
        }
        recordedGrowth = grown;
        try {
            Files.deleteIfExists(newClusterFile);
            if (grown) {
                SecretOrigin.recordSharing(secretFile);
                DurableFiles.replaceFile(
                        growthFile, "The cluster of seed " + address + " has other log nodes.\n", "rw-------");
            } else if (Files.exists(growthFile)) {
                Files.delete(growthFile);
                DurableFiles.syncWithAncestors(secretFile);
            }
        } catch (IOException e) {
            LOGGER.warn(
                    "cannot update {}, which protects the only seed against an old or empty disk; list three log nodes in --seeds instead: {}",
                    growthFile,
                    e.toString());
        }
    }
}
