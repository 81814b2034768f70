package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.analysis.Analysis;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.keyword.analysis.QueryTerms;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.postings.PostingsDatabase;
import com.worthwise.store.postings.SearchDeadline;
import java.util.ArrayList;
import java.util.List;

/**
 * Searches the first large workspace that a node opens, with the text of its own pages, and discards the results. Small workspaces never
 * run the code for long term runs, so the first search of a large one would otherwise load and interpret it.
 */
record KeywordWarmUp(ReplicaHandle replica, KeywordContext context, PostingsDatabase database, TextStore rows) {
    /** About 200,000 chunks. */
    private static final int MIN_PAGE_COUNT = 800;

    private static final int SEARCH_COUNT = 24;
    private static final int CANDIDATE_COUNT = 40;
    private static final int MAX_QUERY_BYTES = 160;
    private static final long MAX_DURATION_MILLIS = 5000;

    /** Call it on the replica's loop. */
    void startIfDue() {
        ByteString workspaceKey = context.warmUpStarted.get() ? null : database.findLargeWorkspace(MIN_PAGE_COUNT);
        if (workspaceKey != null && context.warmUpStarted.compareAndSet(false, true)) {
            replica.runOnExecutor(context.backfillExecutor, () -> searchWorkspace(workspaceKey));
        }
    }

    private void searchWorkspace(ByteString workspaceKey) {
        long endMillis = context.getNowMillis() + MAX_DURATION_MILLIS;
        SearchDeadline deadline = new SearchDeadline() {
            @Override
            public boolean isNear() {
                return context.getNowMillis() > endMillis;
            }

            @Override
            public void requireNotExpired() {}
        };
        for (SearchKeywordsRequest request : createRequests(workspaceKey)) {
            if (deadline.isNear()) {
                return;
            }
            rows.readChunks(database.searchWorkspace(request, deadline).getCandidatesList().stream()
                    .map(candidate -> ChunkReference.newBuilder()
                            .setDocumentKey(candidate.getDocumentKey())
                            .setChunkHash(candidate.getChunkHash())
                            .build())
                    .toList());
        }
    }

    private List<SearchKeywordsRequest> createRequests(ByteString workspaceKey) {
        List<SearchKeywordsRequest> requests = new ArrayList<>();
        try (Database.Snapshot snapshot = database.createSnapshot();
                DatabaseReader.Cursor cursor = snapshot.openCursor(
                        TextStore.DOCUMENTS,
                        workspaceKey.toByteArray(),
                        Keys.getPrefixRange(workspaceKey).getEndKey().toByteArray())) {
            DocumentReader reader = new DocumentReader(snapshot, document -> requests.add(createRequest(document)));
            for (int count = 0; count < SEARCH_COUNT && cursor.advance(); count++) {
                if (TextLayout.hasMetadata(cursor.getValue())) {
                    reader.addDocument(cursor.getKey(), cursor.getValue());
                }
            }
            reader.readBatch();
        }
        return requests;
    }

    private static SearchKeywordsRequest createRequest(KeywordDocument document) {
        List<KeywordDocument.Chunk> chunks = document.listChunks(Analysis.EXTENDED);
        byte[] text =
                chunks.isEmpty() ? new byte[0] : chunks.getFirst().textReader().get();
        // Decoding replaces a character that the limit cuts.
        String query = ByteString.copyFrom(text, 0, Math.min(text.length, MAX_QUERY_BYTES))
                .toStringUtf8();
        return SearchKeywordsRequest.newBuilder()
                .setWorkspaceKey(Keys.getWorkspaceKey(document.key()))
                .setFilter(DocumentFilter.newBuilder()
                        .addAllPrincipals(document.metadata().getReadersList()))
                .addAllTerms(
                        QueryTerms.analyzeQuery(ByteString.copyFromUtf8(query)).getTerms())
                .setCandidateCount(CANDIDATE_COUNT)
                .build();
    }
}
