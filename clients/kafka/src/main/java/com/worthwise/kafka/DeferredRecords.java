package com.worthwise.kafka;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The refused changes of one partition that the task does not track one by one. Their pages are restricted. For each of their workspaces
 * it keeps one offset, from which reloads replay that workspace's records until they have reached the new ones.
 */
final class DeferredRecords {
    /** The size of a set of workspaces. A collision only replays one more workspace. */
    static final int WORKSPACE_BIT_COUNT = 4096;

    /** A replay's progress. */
    private static final class Replay {
        long offset;

        /** The running reload has delivered every record from {@code offset}. */
        boolean isRunning;

        /** The first record of the current batch for which the workspace had no capacity. */
        long stopOffset = Long.MAX_VALUE;

        Replay(long offset) {
            this.offset = offset;
        }
    }

    private final Map<String, Replay> replaysByWorkspaceId = new HashMap<>();

    /** Finds the workspaces among the records that an earlier task has left before {@link #searchEndOffset}. */
    private @Nullable Replay search;

    private long searchEndOffset;
    private BitSet searchedWorkspaces = new BitSet();

    static int getWorkspaceBit(String workspaceId) {
        return Math.floorMod(workspaceId.hashCode(), WORKSPACE_BIT_COUNT);
    }

    /** Defers the records of {@code workspaceId} from {@code offset}. */
    void addWorkspace(String workspaceId, long offset) {
        Replay replay = replaysByWorkspaceId.get(workspaceId);
        if (replay == null || offset < replay.offset) {
            replaysByWorkspaceId.put(workspaceId, new Replay(offset));
        }
    }

    /** Defers the records of {@code workspaces} from {@code startOffset}, if they have one before {@code endOffset}. */
    void addWorkspaces(BitSet workspaces, long startOffset, long endOffset) {
        search = new Replay(startOffset);
        searchEndOffset = endOffset;
        searchedWorkspaces = workspaces;
    }

    boolean containsWorkspace(String workspaceId) {
        return replaysByWorkspaceId.containsKey(workspaceId) || searchedWorkspaces.get(getWorkspaceBit(workspaceId));
    }

    /** Returns true if the replay of {@code workspaceId} has passed {@code offset}, and has not ended. */
    boolean isReplaying(String workspaceId, long offset) {
        Replay replay = replaysByWorkspaceId.get(workspaceId);
        return replay != null && offset < replay.offset;
    }

    BitSet listWorkspaces() {
        BitSet workspaces = (BitSet) searchedWorkspaces.clone();
        replaysByWorkspaceId.keySet().forEach(workspaceId -> workspaces.set(getWorkspaceBit(workspaceId)));
        return workspaces;
    }

    /** Returns the first deferred offset of the search, and of each workspace that passes {@code filter}. */
    LongStream listOffsets(Predicate<String> filter) {
        return Stream.concat(
                        Stream.ofNullable(search),
                        replaysByWorkspaceId.entrySet().stream()
                                .filter(entry -> filter.test(entry.getKey()))
                                .map(Map.Entry::getValue))
                .mapToLong(replay -> replay.offset);
    }

    void startReload(long offset) {
        listReplays().forEach(replay -> replay.isRunning = replay.offset >= offset);
    }

    void stopReload() {
        listReplays().forEach(replay -> replay.isRunning = false);
    }

    boolean needsReload() {
        return listReplays().anyMatch(replay -> replay.isRunning);
    }

    /** Takes each change that a reload delivers, and returns true if it must be applied now. */
    boolean acceptChange(PageChange change, boolean hasCapacity) {
        String workspaceId = change.page().workspaceId();
        long offset = change.getOffset();
        if (search != null
                && search.isRunning
                && offset >= search.offset
                && offset < searchEndOffset
                && searchedWorkspaces.get(getWorkspaceBit(workspaceId))) {
            addWorkspace(workspaceId, offset);
        }
        Replay replay = replaysByWorkspaceId.get(workspaceId);
        if (replay == null || offset < replay.offset) {
            return false;
        }
        replay.isRunning |= offset == replay.offset;
        if (replay.isRunning && !hasCapacity) {
            replay.stopOffset = Math.min(replay.stopOffset, offset);
        }
        return replay.isRunning && offset < replay.stopOffset;
    }

    /** Records that each accepted change before {@code endOffset} is finished or pending. {@code nextOffset} is the first new one. */
    void recordBatch(long endOffset, long nextOffset) {
        listReplays().filter(replay -> replay.isRunning).forEach(replay -> {
            replay.offset = Math.max(replay.offset, Math.min(replay.stopOffset, endOffset));
            replay.isRunning = replay.stopOffset == Long.MAX_VALUE;
            replay.stopOffset = Long.MAX_VALUE;
        });
        replaysByWorkspaceId.values().removeIf(replay -> replay.offset >= nextOffset);
        if (search != null && search.offset >= searchEndOffset) {
            search = null;
            searchedWorkspaces = new BitSet();
        }
    }

    private Stream<Replay> listReplays() {
        return Stream.concat(Stream.ofNullable(search), replaysByWorkspaceId.values().stream());
    }
}
