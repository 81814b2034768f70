package com.worthwise.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.gateway.auth.Authenticator;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ClusterDirectory;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.NodeContext;
import com.worthwise.runtime.disk.DiskException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the controller's directory on disk, so that a restarted gateway can route and authenticate while the controller
 * is down. Thread-safe.
 */
final class DirectoryCache implements ControllerLink.Participant {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryCache.class);
    private static final String PATH = "gateway-directory";

    /** A saved key may have been revoked since, so the controller gets this long to answer first. */
    private static final Duration SAVED_KEYS_DELAY = Duration.ofSeconds(2);

    private final NodeContext context;
    private final Authenticator authenticator;
    private final Map<Long, PartitionLocation> locationsById = new TreeMap<>();
    private List<ApiKey> keys = List.of();
    private boolean keysInstalled;
    private boolean coversAllKeys;

    /** 0 until the controller has answered, so that its first answer is complete. */
    private long version;

    private boolean saving;
    private boolean dirty;

    DirectoryCache(NodeContext context, Authenticator authenticator) {
        this.context = context;
        this.authenticator = authenticator;
    }

    void loadDirectory() {
        ClusterDirectory saved;
        try {
            Optional<byte[]> record = context.environment().getDisk().readRecord(PATH);
            if (record.isEmpty()) {
                return;
            }
            saved = ClusterDirectory.parseFrom(record.get());
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn("waiting for the controller, because the saved directory is unreadable: {}", e.getMessage());
            return;
        }
        saved.getPartitionsList().forEach(context.router()::learnLocation);
        mergeDirectory(saved);
        context.environment().getTimer().schedule(SAVED_KEYS_DELAY, this::installKeys);
    }

    /** Returns true if requests can be routed and authenticated. */
    synchronized boolean isLoaded() {
        return keysInstalled && coversAllKeys;
    }

    @Override
    public synchronized void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        heartbeat.setDirectoryVersion(version);
    }

    @Override
    public synchronized void handleHeartbeatResponse(HeartbeatResponse response) {
        if (!response.hasDirectory()) {
            return;
        }
        version = response.getDirectory().getVersion();
        mergeDirectory(response.getDirectory());
        installKeys();
        dirty = true;
        if (!saving) {
            saving = true;
            context.environment().getBackgroundExecutor().execute(this::saveWhileDirty);
        }
    }

    private synchronized void mergeDirectory(ClusterDirectory directory) {
        // A partition is never removed, so a complete directory merges as an incremental one does.
        directory.getPartitionsList().forEach(location -> locationsById.put(location.getPartitionId(), location));
        keys = directory.getApiKeysList();
        coversAllKeys = coversAllKeys || isEveryKeyCovered();
    }

    /** The first partitions enter the directory one by one. An empty end key is followed by the empty start key. */
    private boolean isEveryKeyCovered() {
        Set<ByteString> startKeys = new HashSet<>();
        locationsById
                .values()
                .forEach(location -> startKeys.add(location.getRange().getStartKey()));
        return !startKeys.isEmpty()
                && locationsById.values().stream()
                        .allMatch(location ->
                                startKeys.contains(location.getRange().getEndKey()));
    }

    private synchronized void installKeys() {
        authenticator.replaceKeys(keys);
        keysInstalled = true;
    }

    private void saveWhileDirty() {
        for (ClusterDirectory directory = takeUnsavedDirectory();
                directory != null;
                directory = takeUnsavedDirectory()) {
            try {
                context.environment().getDisk().writeRecord(PATH, directory.toByteArray());
            } catch (DiskException e) {
                LOGGER.warn("cannot save the directory: {}", e.getMessage());
            }
        }
    }

    private synchronized @Nullable ClusterDirectory takeUnsavedDirectory() {
        saving = dirty;
        dirty = false;
        return saving
                ? ClusterDirectory.newBuilder()
                        .addAllPartitions(locationsById.values())
                        .addAllApiKeys(keys)
                        .build()
                : null;
    }
}
