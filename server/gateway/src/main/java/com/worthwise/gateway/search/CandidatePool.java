package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The candidates of one search from all shards of a store, handed out once each and in descending score. */
final class CandidatePool {
    static final Comparator<Candidate> BY_DESCENDING_SCORE =
            (left, right) -> Float.compare(right.getScore(), left.getScore());

    /** The candidates of one response are distinct, as are those of two shards. So only a second scan of a shard needs {@link #seenChunks}. */
    private final Map<Long, List<Candidate>> firstScansByShardId = new HashMap<>();

    private @Nullable Set<ChunkKey> seenChunks;
    private final List<Candidate> unusedCandidates = new ArrayList<>();
    private final Map<Long, OpenShard> openShardsById = new LinkedHashMap<>();

    /** A shard that has more candidates, none of them above {@code lowestScore}. */
    record OpenShard(ShardDescriptor shard, int requestedCount, float lowestScore) {}

    void addScan(ShardDescriptor shard, int requestedCount, ShardScanner.Scan scan) {
        List<Candidate> candidates = scan.candidates();
        boolean sorted = unusedCandidates.isEmpty();
        if (seenChunks == null && firstScansByShardId.putIfAbsent(shard.getShardId(), candidates) == null) {
            unusedCandidates.addAll(candidates);
        } else {
            Set<ChunkKey> seen = collectSeenChunks();
            for (Candidate candidate : candidates) {
                if (seen.add(ChunkKey.fromCandidate(candidate))) {
                    unusedCandidates.add(candidate);
                }
            }
        }
        if (!sorted) {
            unusedCandidates.sort(BY_DESCENDING_SCORE);
        }
        float lowestScore = candidates.isEmpty()
                ? Float.POSITIVE_INFINITY
                : candidates.getLast().getScore();
        if (scan.exhausted()) {
            closeShard(shard);
        } else {
            openShardsById.put(shard.getShardId(), new OpenShard(shard, requestedCount, lowestScore));
        }
    }

    /** Forgets the chunks of these documents, and returns their number. */
    int removeDocuments(Set<ByteString> documentKeys) {
        Set<ChunkKey> seen = collectSeenChunks();
        int previousCount = seen.size();
        seen.removeIf(chunk -> documentKeys.contains(chunk.documentKey()));
        unusedCandidates.removeIf(candidate -> documentKeys.contains(candidate.getDocumentKey()));
        return previousCount - seen.size();
    }

    private Set<ChunkKey> collectSeenChunks() {
        if (seenChunks == null) {
            seenChunks = new HashSet<>();
            for (List<Candidate> candidates : firstScansByShardId.values()) {
                for (Candidate candidate : candidates) {
                    seenChunks.add(ChunkKey.fromCandidate(candidate));
                }
            }
            firstScansByShardId.clear();
        }
        return seenChunks;
    }

    /** Stops expecting further candidates from {@code shard}. */
    void closeShard(ShardDescriptor shard) {
        openShardsById.remove(shard.getShardId());
    }

    /** Returns the shard whose unread candidates can score highest, or null if no shard has any. */
    @Nullable
    OpenShard findBestOpenShard() {
        OpenShard best = null;
        for (OpenShard open : openShardsById.values()) {
            if (best == null || open.lowestScore() > best.lowestScore()) {
                best = open;
            }
        }
        return best;
    }

    /** Returns the shards whose unread candidates can be among the next {@code count}. */
    List<OpenShard> listLimitingShards(int count) {
        float minScore = unusedCandidates.size() < count
                ? Float.NEGATIVE_INFINITY
                : unusedCandidates.get(count - 1).getScore();
        List<OpenShard> limiting = new ArrayList<>(openShardsById.values());
        limiting.removeIf(open -> open.lowestScore() <= minScore);
        return limiting;
    }

    /** Removes and returns at most {@code maxCount} candidates that no unread candidate can outscore. */
    List<Candidate> takeCandidates(int maxCount) {
        OpenShard open = findBestOpenShard();
        float minScore = open == null ? Float.NEGATIVE_INFINITY : open.lowestScore();
        int count = 0;
        while (count < Math.min(maxCount, unusedCandidates.size())
                && unusedCandidates.get(count).getScore() >= minScore) {
            count++;
        }
        List<Candidate> best = unusedCandidates.subList(0, count);
        List<Candidate> taken = new ArrayList<>(best);
        best.clear();
        return taken;
    }

    boolean isExhausted() {
        return unusedCandidates.isEmpty() && openShardsById.isEmpty();
    }
}
