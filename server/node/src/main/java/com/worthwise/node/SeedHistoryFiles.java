package com.worthwise.node;

import com.worthwise.control.SeedHistory;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.runtime.SecretOrigin;
import com.worthwise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link SeedHistory} in a directory that several nodes and clusters can share. Thread-safe. */
final class SeedHistoryFiles implements SeedHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeedHistoryFiles.class);

    private final Path secretFile;
    private final Path growthFile;
    private final Path newClusterFile;
    private final String address;
    private @Nullable GroupMembership recordedMembership;
    private boolean failureLogged;

    SeedHistoryFiles(Path secretFile, Path historyDirectory, Path dataDirectory, String clusterId, String address) {
        newClusterFile = dataDirectory.resolve(SecretOrigin.NEW_CLUSTER_FILE_NAME);
        this.secretFile = secretFile.toAbsolutePath();
        this.address = address;
        growthFile = historyDirectory.resolve(secretFile.getFileName() + ".grown-"
                + UUID.nameUUIDFromBytes((clusterId + address).getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public boolean isClusterNew() {
        return Files.exists(newClusterFile) || SecretOrigin.isUnshared(secretFile);
    }

    @Override
    public GroupMembership readMembership() {
        try {
            if (Files.exists(growthFile) && !Files.exists(newClusterFile)) {
                return GroupMembership.parseFrom(
                        Base64.getDecoder().decode(Files.readString(growthFile).strip()));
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
        if (membership.getMembersList().stream()
                        .anyMatch(member -> !member.getAddress().equals(address))
                && SecretOrigin.isUnshared(secretFile)) {
            SecretOrigin.recordSharing(secretFile);
        }
    }

    private static void deleteDurably(Path file) throws IOException {
        Files.deleteIfExists(file);
        DurableFiles.syncPath(file.resolveSibling("."));
    }
}
