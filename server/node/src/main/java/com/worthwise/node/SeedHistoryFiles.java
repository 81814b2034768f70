package com.worthwise.node;

import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.runtime.SecretOrigin;
import com.worthwise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link SeedHistory} in a directory that several nodes and clusters can share. Thread-safe. */
final class SeedHistoryFiles implements SeedHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeedHistoryFiles.class);

    private final Path secretFile;
    private final Path growthFile;
    private final String growthFileSuffix;
    private final Path newClusterFile;
    private final Path replicaDirectory;
    private final String address;
    private @Nullable GroupMembership recordedMembership;
    private boolean failureLogged;

    SeedHistoryFiles(Path secretFile, Path historyDirectory, Path dataDirectory, String clusterId, String address) {
        newClusterFile = dataDirectory.resolve(SecretOrigin.NEW_CLUSTER_FILE_NAME);
        this.secretFile = secretFile.toAbsolutePath();
        this.address = address;
        replicaDirectory = dataDirectory.resolve("raft/replicas");
        growthFileSuffix = ".grown-" + UUID.nameUUIDFromBytes((clusterId + address).getBytes(StandardCharsets.UTF_8));
        growthFile = historyDirectory.resolve(secretFile.getFileName() + growthFileSuffix);
    }

    @Override
    public boolean isClusterNew() {
        return Files.exists(newClusterFile) || SecretOrigin.isUnshared(secretFile);
    }

    @Override
    public GroupMembership readMembership() {
        try {
            List<Path> files = Files.exists(growthFile) ? List.of(growthFile) : listGrowthFilesOfOtherSecretNames();
            // Beside replicas, the file is a leftover and no declaration.
            boolean declaredNew = Files.exists(newClusterFile)
                    && listDirectory(replicaDirectory).isEmpty();
            if (!files.isEmpty() && !declaredNew) {
                return GroupMembership.parseFrom(Base64.getDecoder()
                        .decode(Files.readString(files.getFirst()).strip()));
            }
        } catch (IOException | IllegalArgumentException e) {
            LOGGER.warn("ignoring the unreadable file {} until the controller answers: {}", growthFile, e.toString());
        }
        return GroupMembership.getDefaultInstance();
    }

    @Override
    public synchronized void recordMembership(GroupMembership membership) {
        try {
            // Checked each time, because an operator can create it after another seed has founded the cluster.
            if (Files.exists(newClusterFile)) {
                deleteDurably(newClusterFile);
            }
            if (!Objects.equals(membership, recordedMembership)) {
                writeMembership(membership);
                recordedMembership = membership;
            }
            failureLogged = false;
        } catch (IOException e) {
            if (!failureLogged) {
                LOGGER.warn(
                        "cannot update {}, which protects the controller against old disks; name a writable --history-dir: {}",
                        growthFile,
                        e.toString());
            }
            failureLogged = true;
        }
    }

    private void writeMembership(GroupMembership membership) throws IOException {
        // Every disk has at least the first membership, whose index is 1.
        if (membership.getIndex() > 1) {
            DurableFiles.replaceFile(
                    growthFile, Base64.getEncoder().encodeToString(membership.toByteArray()) + "\n", "rw-------");
        } else if (Files.exists(growthFile)) {
            deleteDurably(growthFile);
        }
        for (Path file : listGrowthFilesOfOtherSecretNames()) {
            deleteDurably(file);
        }
        if (membership.getMembersList().stream()
                        .anyMatch(member -> !member.getAddress().equals(address))
                && SecretOrigin.isUnshared(secretFile)) {
            SecretOrigin.recordSharing(secretFile);
        }
    }

    /** Returns the files that this node wrote before the secret's file was renamed. */
    private List<Path> listGrowthFilesOfOtherSecretNames() throws IOException {
        return listDirectory(growthFile.toAbsolutePath().resolveSibling("")).stream()
                .filter(file -> file.toString().endsWith(growthFileSuffix) && !file.endsWith(growthFile.getFileName()))
                .toList();
    }

    private static List<Path> listDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    private static void deleteDurably(Path file) throws IOException {
        Files.deleteIfExists(file);
        DurableFiles.syncPath(file.resolveSibling("."));
    }
}
