package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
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

    private final Set<ChunkKey> seenChunks = new HashSet<>();
    private final List<Candidate> unusedCandidates = new ArrayList<>();
    private final Map<Long, OpenShard> openShardsById = new LinkedHashMap<>();

    /** A shard that has more candidates, none of them above {@code lowestScore}. */
    record OpenShard(ShardDescriptor shard, int requestedCount, float lowestScore) {}

    void addScan(ShardDescriptor shard, int requestedCount, ShardScanner.Scan scan) {
        float lowestScore = Float.POSITIVE_INFINITY;
        for (Candidate candidate : scan.candidates()) {
            lowestScore = candidate.getScore();
            if (seenChunks.add(ChunkKey.fromCandidate(candidate))) {
                unusedCandidates.add(candidate);
            }
        }
        unusedCandidates.sort(BY_DESCENDING_SCORE);
        if (scan.exhausted()) {
            closeShard(shard);
        } else {
            openShardsById.put(shard.getShardId(), new OpenShard(shard, requestedCount, lowestScore));
        }
    }

    /** Forgets the chunks of these documents, and returns their number. */
    int removeDocuments(Set<ByteString> documentKeys) {
        int previousCount = seenChunks.size();
        seenChunks.removeIf(chunk -> documentKeys.contains(chunk.documentKey()));
        unusedCandidates.removeIf(candidate -> documentKeys.contains(candidate.getDocumentKey()));
        return previousCount - seenChunks.size();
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
        List<Candidate> taken = List.copyOf(unusedCandidates.subList(0, count));
        unusedCandidates.subList(0, count).clear();
        return taken;
    }

    boolean isExhausted() {
        return unusedCandidates.isEmpty() && openShardsById.isEmpty();
    }
}
