package com.worthwise.store.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.FindSplitKeyRequest;
import com.worthwise.protocol.message.FindSplitKeyResponse;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.store.DocumentRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that divide a range into parts of equal weight, in two scans of the document table and in bounded
 * memory. The weights sum to 1. A workspace's work is attributed to its documents in proportion to their chunks.
 */
final class SplitKeyFinder {
    private static final int MAX_PART_COUNT = 64;
    /** A key moves to the start of its workspace if the workspace weighs at most this share of a part. */
    private static final double SMALL_WORKSPACE_SHARE = 0.25;

    private final FindSplitKeyRequest request;
    private final Map<ByteString, Long> workNanosByWorkspace;
    private final int partCount;
    /** The sizes of the workspaces that have work. A document's size is its chunk count, and at least 1. */
    private final Map<ByteString, Long> sizesByWorkspace = new HashMap<>();

    private final List<Candidate> chosenCandidates = new ArrayList<>();
    private long totalChunkCount;
    private long totalSize;
    private long totalWorkNanos;
    private double scannedWeight;
    private @Nullable Workspace currentWorkspace;
    private @Nullable Candidate previousCandidate;

    private static final class Workspace {
        final ByteString key;
        final double precedingWeight;
        final double weightPerChunk;
        double weight;

        Workspace(ByteString key, double precedingWeight, double weightPerChunk) {
            this.key = key;
            this.precedingWeight = precedingWeight;
            this.weightPerChunk = weightPerChunk;
        }
    }

    /** A possible split key, and the weight of the documents before it. */
    private record Candidate(ByteString key, double precedingWeight, Workspace workspace) {}

    SplitKeyFinder(FindSplitKeyRequest request, Map<ByteString, Long> workNanosByWorkspace) {
        this.request = request;
        this.workNanosByWorkspace = workNanosByWorkspace;
        partCount = Math.clamp(request.getPartCount(), 2, MAX_PART_COUNT);
    }

    /** Blocks while it scans. {@code cursorFactory} opens the range in one snapshot of the document table. */
    FindSplitKeyResponse findSplitKeys(Supplier<Cursor> cursorFactory) {
        scanDocuments(cursorFactory, this::countDocument);
        sizesByWorkspace.keySet().forEach(key -> totalWorkNanos += workNanosByWorkspace.getOrDefault(key, 0L));
        scanDocuments(cursorFactory, this::weighDocument);
        if (previousCandidate != null && chosenCandidates.size() < partCount - 1) {
            chosenCandidates.add(previousCandidate);
        }
        return FindSplitKeyResponse.newBuilder()
                .setChunkCount(totalChunkCount)
                .addAllSplitKeys(chosenCandidates.stream()
                        .map(this::getSplitKey)
                        .filter(key -> Keys.compareKeys(key, request.getRange().getStartKey()) > 0)
                        .distinct()
                        .toList())
                .build();
    }

    private static void scanDocuments(Supplier<Cursor> cursorFactory, ObjIntConsumer<ByteString> visitor) {
        byte[] prefix = new byte[DocumentRows.PREFIX_BYTES];
        try (Cursor cursor = cursorFactory.get()) {
            while (cursor.advance()) {
                cursor.readValue(prefix);
                visitor.accept(UnsafeByteOperations.unsafeWrap(cursor.getKey()), DocumentRows.getChunkCount(prefix));
            }
        }
    }

    private void countDocument(ByteString key, int chunkCount) {
        long size = Math.max(1, chunkCount);
        totalChunkCount += chunkCount;
        totalSize += size;
        ByteString workspaceKey = Keys.getWorkspaceKey(key);
        if (workNanosByWorkspace.containsKey(workspaceKey)) {
            sizesByWorkspace.merge(workspaceKey, size, Long::sum);
        }
    }

    private void weighDocument(ByteString key, int chunkCount) {
        Workspace workspace = currentWorkspace;
        if (workspace == null || !key.startsWith(workspace.key)) {
            ByteString workspaceKey = Keys.getWorkspaceKey(key);
            workspace = new Workspace(workspaceKey, scannedWeight, computeWeightPerChunk(workspaceKey));
            if (currentWorkspace != null) {
                considerCandidate(new Candidate(workspaceKey, scannedWeight, workspace));
            }
            currentWorkspace = workspace;
        } else if (!request.getBetweenWorkspaces()) {
            considerCandidate(new Candidate(key, scannedWeight, workspace));
        }
        double weight = workspace.weightPerChunk * Math.max(1, chunkCount);
        workspace.weight += weight;
        scannedWeight += weight;
    }

    private double computeWeightPerChunk(ByteString workspaceKey) {
        if (totalWorkNanos == 0) {
            return 1.0 / (double) totalSize;
        }
        double workShare = Math.clamp(request.getWorkShare(), 0, 1);
        double workspaceShare = (double) workNanosByWorkspace.getOrDefault(workspaceKey, 0L) / (double) totalWorkNanos;
        return (1 - workShare) / (double) totalSize
                + workShare * workspaceShare / (double) sizesByWorkspace.getOrDefault(workspaceKey, 1L);
    }

    /** Chooses {@code candidate} or its predecessor, whichever is nearer, for each quantile between the two. */
    private void considerCandidate(Candidate candidate) {
        Candidate previous = previousCandidate == null ? candidate : previousCandidate;
        while (chosenCandidates.size() < partCount - 1) {
            double quantile = (chosenCandidates.size() + 1.0) / partCount;
            if (candidate.precedingWeight() < quantile) {
                break;
            }
            boolean previousIsNearer = quantile - previous.precedingWeight() <= candidate.precedingWeight() - quantile;
            chosenCandidates.add(previousIsNearer ? previous : candidate);
        }
        previousCandidate = candidate;
    }

    private ByteString getSplitKey(Candidate candidate) {
        Workspace workspace = candidate.workspace();
        return workspace.precedingWeight > 0 && workspace.weight <= SMALL_WORKSPACE_SHARE / partCount
                ? workspace.key
                : Keys.removeDocumentId(candidate.key());
    }
}
