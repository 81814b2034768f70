package com.worthwise.node;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DurableFiles;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.storage.engine.LocalDisk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Ties a data directory to one process, one cluster and one advertised address. The lines of its identity record are the
 * cluster ID, the address, and {@code name=version} for the cluster version and for the newest version of each format that it
 * may contain.
 */
final class DataDirectory {
    private static final String LOCK_PATH = "lock";
    private static final String IDENTITY_PATH = "identity";
    private static final String ACTIVE_VERSION_NAME = "active_cluster_version";
    private static final String REQUIRED_VERSION_NAME = "required_cluster_version";
    private static final Pattern VERSION_LINE = Pattern.compile("(\\w+)=([0-9]{1,9})");
    private static final Set<PosixFilePermission> OWNER_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    private DataDirectory() {}

    /** Creates {@code directory} if it is missing, and restricts it to its owner. The caller must retain the lock. */
    static FileLock lockDirectory(Path directory) {
        try {
            DurableFiles.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
            restrictToOwner(directory);
            FileChannel channel =
                    FileChannel.open(directory.resolve(LOCK_PATH), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            FileLock lock = channel.tryLock();
            if (lock == null) {
                channel.close();
                throw new IllegalArgumentException("data directory " + directory + " is in use by another process");
            }
            return lock;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot use data directory " + directory + ": " + e, e);
        }
    }

    /**
     * Loads the cluster version, and from now on keeps the directory stamped with it and its formats, so that a release that
     * lacks one refuses the directory.
     *
     * @throws IllegalArgumentException before any change, if it belongs to another node or has an unreadable format
     */
    static void claimDirectory(LocalDisk disk, Path directory, String clusterId, String address) {
        List<String> identity;
        try {
            identity = disk.readRecord(IDENTITY_PATH)
                    .map(record -> new String(record, StandardCharsets.UTF_8))
                    .orElse("")
                    .lines()
                    .toList();
            identity.stream().skip(2).forEach(line -> loadVersionLine(disk.getClusterVersion(), directory, line));
        } catch (DiskException e) {
            boolean corrupt = e.getKind() == DiskException.Kind.CORRUPT;
            throw new IllegalArgumentException(
                    e.getMessage()
                            + (corrupt ? ": delete that file if the directory belongs to this node and release" : ""),
                    e);
        }
        if (!identity.isEmpty()) {
            checkOwner(identity, directory, clusterId, address);
            if (identity.size() == 2) {
                checkNoPrereleaseData(directory.toFile());
            }
            disk.recoverFiles();
        }
        ClusterVersion version = disk.getClusterVersion();
        List<String> currentIdentity = createIdentity(clusterId, address, version.getState());
        if (!identity.equals(currentIdentity)) {
            writeIdentity(disk, currentIdentity);
        }
        version.setWriter(state -> writeIdentity(disk, createIdentity(clusterId, address, state)));
    }

    private static List<String> createIdentity(String clusterId, String address, ClusterVersion.State state) {
        List<String> lines = new ArrayList<>(List.of(
                clusterId,
                address,
                REQUIRED_VERSION_NAME + "=" + state.required(),
                ACTIVE_VERSION_NAME + "=" + state.active()));
        for (StoredFormat format : StoredFormat.values()) {
            lines.add(format.getName() + "=" + format.getVersionAt(state.required()));
        }
        return lines;
    }

    private static void writeIdentity(LocalDisk disk, List<String> lines) {
        disk.writeRecord(IDENTITY_PATH, String.join("\n", lines).getBytes(StandardCharsets.UTF_8));
    }

    private static void restrictToOwner(Path directory) throws IOException {
        if (OWNER_PERMISSIONS.containsAll(Files.getPosixFilePermissions(directory))) {
            return;
        }
        try {
            Files.setPosixFilePermissions(directory, OWNER_PERMISSIONS);
        } catch (FileSystemException e) {
            throw new IllegalArgumentException(
                    "other users have access to data directory " + directory + ", and its mode cannot be set to 700 ("
                            + e.getReason() + "): make the node's user its owner",
                    e);
        }
    }

    private static void loadVersionLine(ClusterVersion clusterVersion, Path directory, String line) {
        Matcher matcher = VERSION_LINE.matcher(line);
        if (matcher.matches()) {
            String name = matcher.group(1);
            int version = Integer.parseInt(matcher.group(2));
            if (name.equals(REQUIRED_VERSION_NAME) || name.equals(ACTIVE_VERSION_NAME)) {
                clusterVersion.raiseVersions(name.equals(ACTIVE_VERSION_NAME) ? version : 0, version);
                return;
            }
            for (StoredFormat format : StoredFormat.values()) {
                if (name.equals(format.getName())) {
                    format.checkReadable(version, "data directory " + directory);
                    return;
                }
            }
        }
        throw new IllegalArgumentException("data directory " + directory + " has the format " + line
                + ", which this release does not know: run the release that wrote it");
    }

    /** Earlier builds have the identity record of release 0.1.0, but stored text in the blob files of RocksDB. */
    private static void checkNoPrereleaseData(File file) {
        try {
            if (file.getName().startsWith("OPTIONS-")
                    && Files.readString(file.toPath(), StandardCharsets.ISO_8859_1)
                            .contains("enable_blob_files=true")) {
                throw new IllegalArgumentException("database " + file.getParent()
                        + " has a format from before release 0.1.0: export its documents with the build that wrote it");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e, e);
        }
        for (File child : Objects.requireNonNullElse(file.listFiles(), new File[0])) {
            checkNoPrereleaseData(child);
        }
    }

    private static void checkOwner(List<String> identity, Path directory, String clusterId, String address) {
        if (!identity.get(0).equals(clusterId)) {
            throw new IllegalArgumentException(
                    "data directory " + directory + " belongs to another cluster: its secret or cluster.name differs");
        } else if (!identity.get(1).equals(address)) {
            throw new IllegalArgumentException(
                    "data directory " + directory + " belongs to the node that advertises " + identity.get(1) + ", not "
                            + address + ": keep that address, or add this node with an empty directory");
        }
    }
}
