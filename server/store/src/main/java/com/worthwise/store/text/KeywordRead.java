package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.QueryTerms;
import com.worthwise.keyword.TextScan;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;
import com.worthwise.store.ReplicaHandle;
import java.util.List;

/** A keyword search of one workspace in a text replica. */
record KeywordRead(SearchKeywordsRequest request, Clock clock, long deadlineMillis)
        implements ReadOperation<SearchableTextStore, SearchKeywordsResponse> {
    @Override
    public ByteString getFirstKey() {
        return request.getWorkspaceKey();
    }

    @Override
    public boolean isWithinRange(KeyRange range) {
        return KeyRanges.isOverlapping(range, Keys.getPrefixRange(request.getWorkspaceKey()));
    }

    @Override
    public ReadCost estimateCost(SearchableTextStore store) {
        return ReadCost.SHORT_SCAN;
    }

    @Override
    public DocumentFilter getFilter() {
        return request.getFilter();
    }

    @Override
    public SearchKeywordsResponse readRows(SearchableTextStore store, Freshness freshness) {
        TextScan scan = new TextScan(new QueryTerms(request.getTermsList()), request.getFilter());
        ReplicaHandle replica = store.getReplica();
        KeyRange range = KeyRanges.intersectRanges(replica.getRange(), Keys.getPrefixRange(request.getWorkspaceKey()));
        try (Database.Snapshot snapshot = replica.getDatabase()
                        .createPrefixSnapshot(request.getWorkspaceKey().toByteArray());
                DatabaseReader.Cursor cursor = snapshot.openCursor(
                        TextStore.DOCUMENTS,
                        range.getStartKey().toByteArray(),
                        range.getEndKey().toByteArray())) {
            DocumentReader reader = new DocumentReader(snapshot, scan::addDocument);
            while (cursor.advance()) {
                byte[] row = cursor.getValue();
                if (clock.getMonotonicMillis() > deadlineMillis) {
                    throw new RpcException(
                            RpcStatus.TIMEOUT, "the scan exceeded timeout_millis=" + request.getTimeoutMillis());
                }
                if (!TextLayout.hasMetadata(row)) {
                    store.getBackfill().backfillRange(range);
                    throw new RpcException(RpcStatus.UNAVAILABLE, "the workspace's titles are being read from the log");
                }
                reader.addDocument(cursor.getKey(), row);
            }
            reader.readBatch();
        }
        int count = request.getCandidateCount();
        List<Candidate> candidates =
                scan.findCandidates(request.hasStatistics() ? request.getStatistics() : scan.getStatistics(), count);
        return SearchKeywordsResponse.newBuilder()
                .setFreshness(freshness)
                .setStatistics(scan.getStatistics())
                .addAllCandidates(candidates)
                .setExhausted(candidates.size() < count)
                .build();
    }
}
