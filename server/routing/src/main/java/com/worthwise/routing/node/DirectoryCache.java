package com.worthwise.routing.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.ApiKeys;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyList;
import com.worthwise.protocol.message.ClusterDirectory;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.routing.ControllerLink;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the controller's directory on disk, so that a restarted gateway can route and authenticate while the controller
 * is down. Thread-safe.
 *
 * <p>A saved key may have been revoked since. So every node keeps the directory, and one that has not heard from the
 * controller merges the keys of all nodes that it can reach. A revocation is final, so lists merge in any order.
 */
public final class DirectoryCache implements ControllerLink.Participant {
    /** How long the creation of a key waits for a gateway to confirm it. */
    public static final Duration KEY_DISTRIBUTION_TIMEOUT = Duration.ofSeconds(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryCache.class);
    private static final String PATH = "gateway-directory";

    private static final Duration PEER_QUERY_INTERVAL = Duration.ofSeconds(2);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext context;
    private final ApiKeyRestorer keyRestorer;
    private final Map<Long, PartitionLocation> locationsById = new TreeMap<>();
    private final Map<String, ApiKey> keysById = new TreeMap<>();
    private List<String> nodeAddresses = List.of();
    private Consumer<List<ApiKey>> keyListener = _ -> {};
    private boolean keysInstalled;
    private boolean coversAllKeys;

    /** 0 until the controller has answered, so that its first answer is complete. */
    private long version;

    private long heartbeatSentMillis;
    private long currentUntilMillis = Long.MIN_VALUE;
    private boolean saving;
    /** Completes when the changes since the start of the last save are durable. Null if there are none. */
    private @Nullable CompletableFuture<Empty> nextSave;

    private record PendingSave(ClusterDirectory directory, CompletableFuture<Empty> result) {}

    public DirectoryCache(NodeContext context) {
        this.context = context;
        keyRestorer = new ApiKeyRestorer(context.controllerLink().getController());
    }

    /** {@code listener} receives all keys whenever they change, once they can be trusted. Call it before {@link #start}. */
    public synchronized void setKeyListener(Consumer<List<ApiKey>> listener) {
        keyListener = listener;
    }

    public void start() {
        loadDirectory();
        context.controllerLink().addParticipant(this);
        context.environment()
                .getTransport()
                .registerHandler(
                        ControlMethods.LIST_CACHED_API_KEYS, _ -> CompletableFuture.completedFuture(listKeys()));
        context.environment().getTransport().registerHandler(ControlMethods.CACHE_API_KEY, this::cacheKey);
    }

    private void loadDirectory() {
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
        schedulePeerQuery();
    }

    /** Returns the addresses of the registered nodes, and that of this node in any case. */
    public synchronized Set<String> listNodeAddresses() {
        Set<String> addresses = new TreeSet<>(nodeAddresses);
        addresses.add(context.environment().getAddress());
        return addresses;
    }

    /** Returns true if requests can be routed and authenticated. */
    public synchronized boolean isLoaded() {
        return keysInstalled && coversAllKeys;
    }

    /** Returns false if this node may lack a key whose creation has been answered. */
    public synchronized boolean hasAllCreatedKeys() {
        return context.environment().getClock().getMonotonicMillis() < currentUntilMillis;
    }

    @Override
    public synchronized void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        heartbeat.setDirectoryVersion(version);
        heartbeatSentMillis = context.environment().getClock().getMonotonicMillis();
    }

    @Override
    public synchronized void handleHeartbeatResponse(HeartbeatResponse response) {
        if (response.hasDirectory()) {
            version = response.getDirectory().getVersion();
            mergeDirectory(response.getDirectory());
            installKeys();
            requestSave();
            if (!response.getDirectory().getIncremental()) {
                keyRestorer.compareKeys(
                        keysById.values(), response.getDirectory().getApiKeysList());
            }
        }
        currentUntilMillis = heartbeatSentMillis + KEY_DISTRIBUTION_TIMEOUT.toMillis();
        keyRestorer.restoreNextKey();
    }

    private synchronized ApiKeyList listKeys() {
        if (locationsById.isEmpty()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "this node has no directory");
        }
        return ApiKeyList.newBuilder().addAllApiKeys(keysById.values()).build();
    }

    private void schedulePeerQuery() {
        context.environment().getTimer().schedule(PEER_QUERY_INTERVAL, this::queryPeers);
    }

    private void queryPeers() {
        Set<String> addresses = new TreeSet<>();
        synchronized (this) {
            if (version != 0) {
                return;
            }
            addresses.addAll(nodeAddresses);
            locationsById.values().forEach(location -> addresses.addAll(location.getMemberAddressesList()));
        }
        Set<String> answeredAddresses = ConcurrentHashMap.newKeySet();
        CompletableFuture.allOf(addresses.stream()
                        .map(address -> context.environment()
                                .getTransport()
                                .call(
                                        address,
                                        ControlMethods.LIST_CACHED_API_KEYS,
                                        Empty.getDefaultInstance(),
                                        PEER_TIMEOUT)
                                .thenAccept(keys -> {
                                    mergePeerKeys(keys);
                                    answeredAddresses.add(address);
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> {
                    if (includesLogMajority(answeredAddresses)) {
                        installKeys();
                    }
                    schedulePeerQuery();
                });
    }

    /** Without a majority of some partition, too few nodes vouch for the keys, and no request could be served. */
    public synchronized boolean includesLogMajority(Set<String> addresses) {
        return locationsById.values().stream()
                .map(PartitionLocation::getMemberAddressesList)
                .anyMatch(members ->
                        2 * members.stream().filter(addresses::contains).count() > members.size());
    }

    private synchronized CompletableFuture<Empty> cacheKey(ApiKey key) {
        mergePeerKeys(ApiKeyList.newBuilder().addApiKeys(key).build());
        return requestSave().copy();
    }

    private synchronized void mergePeerKeys(ApiKeyList keys) {
        if (mergeKeys(keys.getApiKeysList())) {
            requestSave();
            if (keysInstalled) {
                installKeys();
            }
        }
    }

    /** Returns true if a key was added or revoked. */
    private boolean mergeKeys(List<ApiKey> keys) {
        boolean changed = false;
        for (ApiKey key : keys) {
            ApiKey known = keysById.get(key.getKeyId());
            if (known == null || (key.getRevoked() && !known.getRevoked())) {
                keysById.put(key.getKeyId(), key.getRevoked() ? ApiKeys.createTombstone(key) : key);
                changed = true;
            }
        }
        return changed;
    }

    private CompletableFuture<Empty> requestSave() {
        CompletableFuture<Empty> save = nextSave == null ? new CompletableFuture<>() : nextSave;
        nextSave = save;
        if (!saving) {
            saving = true;
            context.environment().getBackgroundExecutor().execute(this::saveWhileDirty);
        }
        return save;
    }

    private synchronized void mergeDirectory(ClusterDirectory directory) {
        // A partition is never removed, so a complete directory merges as an incremental one does.
        directory.getPartitionsList().forEach(location -> locationsById.put(location.getPartitionId(), location));
        mergeKeys(directory.getApiKeysList());
        nodeAddresses = List.copyOf(directory.getNodeAddressesList());
        nodeAddresses.forEach(context.peerDiscovery()::addAddress);
        coversAllKeys = coversAllKeys || isEveryKeyCovered();
    }

    /** The first partitions enter the directory one by one. Ranges overlap after a forced recovery has undone a split. */
    private boolean isEveryKeyCovered() {
        List<KeyRange> ranges = locationsById.values().stream()
                .map(PartitionLocation::getRange)
                .sorted(Comparator.comparing(KeyRange::getStartKey, Keys::compareKeys))
                .toList();
        ByteString firstUncoveredKey = ByteString.EMPTY;
        for (KeyRange range : ranges) {
            if (KeyRanges.containsKey(range, firstUncoveredKey)) {
                if (range.getEndKey().isEmpty()) {
                    return true;
                }
                firstUncoveredKey = range.getEndKey();
            }
        }
        return false;
    }

    private synchronized void installKeys() {
        keyListener.accept(List.copyOf(keysById.values()));
        keysInstalled = true;
    }

    private void saveWhileDirty() {
        for (PendingSave save = takeUnsavedDirectory(); save != null; save = takeUnsavedDirectory()) {
            try {
                context.environment().getDisk().writeRecord(PATH, save.directory.toByteArray());
                save.result.complete(Empty.getDefaultInstance());
            } catch (DiskException e) {
                LOGGER.warn("cannot save the directory: {}", e.getMessage());
                save.result.completeExceptionally(
                        new RpcException(RpcStatus.UNAVAILABLE, "cannot save the directory: " + e.getMessage()));
            }
        }
    }

    private synchronized @Nullable PendingSave takeUnsavedDirectory() {
        CompletableFuture<Empty> result = nextSave;
        nextSave = null;
        saving = result != null;
        return result == null
                ? null
                : new PendingSave(
                        ClusterDirectory.newBuilder()
                                .addAllPartitions(locationsById.values())
                                .addAllApiKeys(keysById.values())
                                .addAllNodeAddresses(nodeAddresses)
                                .build(),
                        result);
    }
}
