package com.worthwise.routing.tenant;

import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.protocol.message.WorkspaceLimitsList;
import com.worthwise.protocol.text.ChunkHash;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The workspaces that have limits of their own. One thread at a time changes it, and any thread can read it. */
public final class LimitTable {
    /** Every gateway holds all entries, and receives them in one message. */
    public static final int MAX_BYTES = 1 << 20;

    private final Map<String, WorkspaceLimits> limitsById = new ConcurrentHashMap<>();
    private volatile long digest;
    private volatile long sizeBytes;

    /** Returns true if {@code limits} has only defaults, so that it needs no entry. */
    public static boolean isEmpty(WorkspaceLimits limits) {
        return !limits.hasSearchesPerSecond() && !limits.hasWritesPerSecond() && !limits.hasMaxChunks();
    }

    /** Replaces or removes the entry of one workspace. */
    public void putLimits(WorkspaceLimits limits) {
        WorkspaceLimits previous = isEmpty(limits)
                ? limitsById.remove(limits.getWorkspaceId())
                : limitsById.put(limits.getWorkspaceId(), limits);
        previous = Objects.requireNonNullElse(previous, WorkspaceLimits.getDefaultInstance());
        long newDigest = digest ^ hashLimits(previous) ^ hashLimits(limits);
        long newSizeBytes = sizeBytes - measureBytes(previous) + measureBytes(limits);
        digest = newDigest;
        sizeBytes = newSizeBytes;
    }

    /** Returns the default instance for a workspace without an entry. */
    public WorkspaceLimits getLimits(String workspaceId) {
        return limitsById.getOrDefault(workspaceId, WorkspaceLimits.getDefaultInstance());
    }

    /** Returns true if {@link #putLimits} would keep the table within {@link #MAX_BYTES}, or would not enlarge it. */
    public boolean hasCapacity(WorkspaceLimits limits) {
        long addedBytes = measureBytes(limits) - measureBytes(getLimits(limits.getWorkspaceId()));
        return addedBytes <= 0 || sizeBytes + addedBytes <= MAX_BYTES;
    }

    /** Returns a hash of the entries, which is 0 for an empty table. */
    public long getDigest() {
        return digest;
    }

    public WorkspaceLimitsList listLimits() {
        return WorkspaceLimitsList.newBuilder()
                .addAllLimits(new TreeMap<>(limitsById).values())
                .build();
    }

    private static long measureBytes(WorkspaceLimits limits) {
        return isEmpty(limits) ? 0 : limits.getSerializedSize();
    }

    private static long hashLimits(WorkspaceLimits limits) {
        byte[] bytes = limits.toByteArray();
        return isEmpty(limits)
                ? 0
                : ChunkHash.hashText(bytes, 0, bytes.length)
                        .toBytes()
                        .asReadOnlyByteBuffer()
                        .getLong();
    }
}
