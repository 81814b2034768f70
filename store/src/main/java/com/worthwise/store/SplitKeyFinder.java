package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.FindSplitKeyResponse;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the key that halves the chunks of a range, in one scan of the document table and in bounded memory. */
final class SplitKeyFinder {
    private static final int MAX_CANDIDATE_COUNT = 2048;

    /** A possible split key, and the weight of the documents before it. */
    private record Candidate(ByteString key, long precedingWeight) {}

    private SplitKeyFinder() {}

    /** Blocks while it scans {@code cursor}, which is on the document table. */
    static FindSplitKeyResponse findSplitKey(Cursor cursor, boolean betweenWorkspaces) {
        List<Candidate> candidates = new ArrayList<>();
        byte[] prefix = new byte[DocumentRows.PREFIX_BYTES];
        ByteString workspaceKey = null;
        long chunkCount = 0;
        long weight = 0;
        long minSpacing = 1;
        while (cursor.advance()) {
            ByteString key = UnsafeByteOperations.unsafeWrap(cursor.getKey());
            boolean startsWorkspace = workspaceKey == null || !key.startsWith(workspaceKey);
            if (startsWorkspace) {
                workspaceKey = Keys.getWorkspaceKey(key);
            }
            long spacing =
                    weight - (candidates.isEmpty() ? 0 : candidates.getLast().precedingWeight());
            if (spacing >= minSpacing && (startsWorkspace || !betweenWorkspaces)) {
                candidates.add(new Candidate(startsWorkspace ? Keys.getWorkspaceKey(key) : key, weight));
                if (candidates.size() == MAX_CANDIDATE_COUNT) {
                    minSpacing = Math.ceilDiv(4 * weight, MAX_CANDIDATE_COUNT);
                    candidates = thinCandidates(candidates, minSpacing);
                }
            }
            cursor.readValue(prefix);
            chunkCount += DocumentRows.getChunkCount(prefix);
            weight += Math.max(1, DocumentRows.getChunkCount(prefix));
        }
        long totalWeight = weight;
        FindSplitKeyResponse.Builder response =
                FindSplitKeyResponse.newBuilder().setChunkCount(chunkCount);
        candidates.stream()
                .min(Comparator.comparingLong(candidate -> Math.abs(2 * candidate.precedingWeight() - totalWeight)))
                .ifPresent(candidate -> response.setSplitKey(candidate.key()));
        return response.build();
    }

    private static List<Candidate> thinCandidates(List<Candidate> candidates, long minSpacing) {
        List<Candidate> kept = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (kept.isEmpty() || candidate.precedingWeight() - kept.getLast().precedingWeight() >= minSpacing) {
                kept.add(candidate);
            }
        }
        return kept;
    }
}
