package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;

/** A keyword search of one workspace in a text replica. */
record KeywordRead(SearchKeywordsRequest request, long deadlineMillis)
        implements ReadOperation<SearchableTextStore, SearchKeywordsResponse> {
    private static final int MIN_LONG_SCAN_CHUNK_COUNT = 100_000;
    private static final int MAX_ORDINARY_TERM_COUNT = 64;
    private static final int MAX_ORDINARY_CONDITION_COUNT = 8;
    private static final int MAX_ORDINARY_CANDIDATE_COUNT = 4096;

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
        if (request.getTermsCount() > MAX_ORDINARY_TERM_COUNT
                || request.getFilter().getConditionsCount() > MAX_ORDINARY_CONDITION_COUNT
                || request.getCandidateCount() > MAX_ORDINARY_CANDIDATE_COUNT) {
            return ReadCost.FULL_SCAN;
        }
        IndexedWorkspace workspace = store.getKeywordIndex().table.findWorkspace(request.getWorkspaceKey());
        return workspace == null || workspace.chunkCount < MIN_LONG_SCAN_CHUNK_COUNT
                ? ReadCost.SHORT_SCAN
                : ReadCost.LONG_SCAN;
    }

    @Override
    public boolean reflectsVersion(SearchableTextStore store, long minVersion) {
        KeywordIndex index = store.getKeywordIndex();
        IndexedWorkspace workspace = index.table.findWorkspace(request.getWorkspaceKey());
        if (workspace != null && workspace.exceedsScanLimit && !workspace.progress.isBuilt()) {
            return false;
        }
        return workspace == null
                || workspace.progress.indexedVersion() >= minVersion
                || KeywordSearch.canScanQueue(workspace, index.context);
    }

    @Override
    public DocumentFilter getFilter() {
        return request.getFilter();
    }

    @Override
    public SearchKeywordsResponse readRows(SearchableTextStore store, Freshness freshness) {
        return new KeywordSearch(store.getKeywordIndex(), request, freshness, deadlineMillis).runSearch();
    }
}
