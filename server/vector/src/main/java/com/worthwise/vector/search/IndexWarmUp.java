package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.QueryVector;
import com.worthwise.index.ScanOptions;
import com.worthwise.index.terms.TermQuery;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.StoredChunk;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Searches the first large index that a node loads with random vectors, and discards the results. Small workspaces are scanned by other
 * code, so the first search of an index would otherwise load and interpret its code.
 */
record IndexWarmUp(SearchContext context, ReplicaHandle replica, ByteString workspaceKey, WorkspaceIndex index) {
    private static final int MIN_CHUNK_COUNT = 200_000;
    private static final int SEARCH_COUNT = 12;
    private static final int CANDIDATE_COUNT = 40;
    private static final long MAX_DURATION_MILLIS = 5000;

    void startIfDue() {
        if (index.getStatistics().entryCount() >= MIN_CHUNK_COUNT
                && context.warmUpStarted().compareAndSet(false, true)) {
            replica.runOnExecutor(context.loadQueue().getExecutor(), this::searchIndex);
        }
    }

    private void searchIndex() {
        long endMillis = context.clock().getMonotonicMillis() + MAX_DURATION_MILLIS;
        IndexFilter allDocuments =
                new IndexFilter(DocumentFilter.getDefaultInstance(), new TermQuery.And(List.of()), () -> false);
        SplittableRandom random = new SplittableRandom(0);
        for (int count = 0; count < SEARCH_COUNT && context.clock().getMonotonicMillis() < endMillis; count++) {
            QueryVector query = context.codec().prepareQuery(createVector(random));
            // A random vector is near no list, so only a reduced scan bounds the codes that it reads.
            WorkspaceIndex.Matches matches = index.findMatches(
                    query, allDocuments, Set.of(), CANDIDATE_COUNT, new ScanOptions(1, true), new ChunkHandles(), 0);
            if (matches == null) {
                return;
            }
            int[] chunkTags = matches.shortlist().chunkTags();
            for (StoredChunk chunk : ((ChunkReader) replica.getDatabase())
                    .readChunks(
                            workspaceKey,
                            matches.documentHashes(),
                            chunkTags,
                            0,
                            Math.min(CANDIDATE_COUNT, chunkTags.length))) {
                var _ = query.scoreCode(chunk.code(), 0, chunk.code().length);
            }
        }
    }

    private float[] createVector(SplittableRandom random) {
        float[] vector = new float[context.codec().getDimensions()];
        float magnitude = (float) (1 / Math.sqrt(vector.length));
        for (int dimension = 0; dimension < vector.length; dimension++) {
            vector[dimension] = random.nextBoolean() ? magnitude : -magnitude;
        }
        return vector;
    }
}
