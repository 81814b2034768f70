package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.query.ListingQueries;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ListWorkspacesResponse;
import com.worthwise.protocol.message.WorkspaceRanking;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.routing.tenant.WorkspaceRankings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workspaces of a partition that have the most chunks, in bounded memory. Thread-safe.
 *
 * <p>The first query scans the workspace rows, and writes then keep the candidates current. No workspace outside them has more
 * than {@code maxOmittedCount} chunks. The count of a candidate is an upper bound, so a query reads its row again. Another scan
 * is needed only when too many candidates have shrunk below that bound.
 */
public final class LargestWorkspaces {
    private static final int RETAINED_COUNT = TenantMethods.MAX_RANKING_SIZE * 5 / 4;
    private static final int CAPACITY = 2 * TenantMethods.MAX_RANKING_SIZE;
    private static final int SCAN_STEP_COUNT = 1000;

    private final PartitionState state;
    private final Map<ByteString, Candidate> candidatesByKey = new HashMap<>();

    /** It is Long.MAX_VALUE before the first query, so that writes cost one comparison. */
    private volatile long maxOmittedCount = Long.MAX_VALUE;

    private @Nullable CompletableFuture<Boolean> scan;

    private record Candidate(ByteString key, long chunkCount, long version) {}

    LargestWorkspaces(PartitionState state) {
        this.state = state;
    }

    /** Returns the {@code limit} largest workspaces that have chunks. Rows are read on {@code executor}. */
    public CompletableFuture<WorkspaceRanking> rankWorkspaces(int limit, Executor executor) {
        CompletableFuture<Boolean> awaitedScan = startScan(executor);
        return awaitedScan.thenComposeAsync(
                _ -> {
                    WorkspaceRanking ranking = verifyCandidates(limit);
                    synchronized (this) {
                        if (isCurrentScan(awaitedScan)) {
                            double lastCount = ranking.getWorkspacesCount() < limit
                                    ? 0
                                    : ranking.getWorkspaces(limit - 1).getValue();
                            if (lastCount >= (double) maxOmittedCount) {
                                return CompletableFuture.completedFuture(ranking);
                            }
                            reset();
                        }
                    }
                    return rankWorkspaces(limit, executor);
                },
                executor);
    }

    /** Call it after {@code row} has been stored. */
    void offerRow(ByteString key, WorkspaceRow row) {
        if (row.getChunkCount() > maxOmittedCount) {
            putCandidate(key, row.getChunkCount(), row.getLatestVersion());
        }
    }

    /** Call it after rows have changed without {@link #offerRow}, or the range has. */
    synchronized void reset() {
        maxOmittedCount = Long.MAX_VALUE;
        candidatesByKey.clear();
        scan = null;
    }

    private synchronized CompletableFuture<Boolean> startScan(Executor executor) {
        CompletableFuture<Boolean> current = scan;
        if (current == null || current.isCompletedExceptionally()) {
            reset();
            maxOmittedCount = 0;
            current = new CompletableFuture<>();
            scan = current;
            scheduleStep(current, state.getApplied().partition().getRange(), executor);
        }
        return current;
    }

    @SuppressWarnings("UndefinedEquals") // A CompletableFuture is equal only to itself.
    private synchronized boolean isCurrentScan(CompletableFuture<Boolean> other) {
        return other.equals(scan);
    }

    private void scheduleStep(CompletableFuture<Boolean> result, KeyRange range, Executor executor) {
        executor.execute(() -> {
            try {
                List<ListWorkspacesResponse.Entry> entries = state.readSnapshot(
                                applied -> applied.requireRange(range),
                                reader -> ListingQueries.listWorkspaces(reader, range, SCAN_STEP_COUNT))
                        .getEntriesList();
                for (ListWorkspacesResponse.Entry entry : entries) {
                    WorkspaceState workspace = entry.getWorkspace();
                    if (workspace.getChunkCount() > maxOmittedCount) {
                        putCandidate(entry.getWorkspaceKey(), workspace.getChunkCount(), workspace.getLatestVersion());
                    }
                }
                if (entries.size() < SCAN_STEP_COUNT || !isCurrentScan(result)) {
                    result.complete(true);
                } else {
                    scheduleStep(
                            result,
                            KeyRanges.createRange(entries.getLast().getWorkspaceKey(), range.getEndKey()),
                            executor);
                }
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
    }

    /** Reads the rows of the candidates, the largest first, until no further one can be in the result. */
    private WorkspaceRanking verifyCandidates(int limit) {
        Map<String, Double> countsById = new HashMap<>();
        Queue<Long> highestCounts = new PriorityQueue<>();
        for (Candidate candidate : sortCandidates()) {
            if (highestCounts.size() == limit && highestCounts.element() >= candidate.chunkCount()) {
                break;
            }
            WorkspaceRow row =
                    LogTables.parseMessage(WorkspaceRow.parser(), state.readStoredWorkspace(candidate.key()));
            putCandidate(candidate.key(), row.getChunkCount(), row.getLatestVersion());
            if (row.getChunkCount() > 0) {
                countsById.put(Keys.getWorkspaceId(candidate.key()), (double) row.getChunkCount());
                highestCounts.add(row.getChunkCount());
                if (highestCounts.size() > limit) {
                    highestCounts.remove();
                }
            }
        }
        return WorkspaceRankings.rankValues(countsById, limit);
    }

    private synchronized void putCandidate(ByteString key, long chunkCount, long version) {
        Candidate known = candidatesByKey.get(key);
        if (known != null && known.version() > version) {
            return;
        }
        // The copy does not retain the buffer of a log entry.
        ByteString ownKey = known == null ? ByteString.copyFrom(key.asReadOnlyByteBuffer()) : known.key();
        candidatesByKey.put(ownKey, new Candidate(ownKey, chunkCount, version));
        if (candidatesByKey.size() > CAPACITY) {
            List<Candidate> omitted = sortCandidates().subList(RETAINED_COUNT, candidatesByKey.size());
            long newBound = Math.max(maxOmittedCount, omitted.getFirst().chunkCount());
            maxOmittedCount = newBound;
            omitted.forEach(candidate -> candidatesByKey.remove(candidate.key()));
        }
    }

    private synchronized List<Candidate> sortCandidates() {
        return candidatesByKey.values().stream()
                .sorted(Comparator.comparingLong(Candidate::chunkCount)
                        .reversed()
                        .thenComparing(Candidate::key, Keys::compareKeys))
                .toList();
    }
}
