package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;
import com.worthwise.store.postings.SearchDeadline;

/** A keyword search of one workspace in a text replica. */
record KeywordRead(SearchKeywordsRequest request, KeywordContext context, long deadlineMillis)
        implements ReadOperation<SearchableTextStore, SearchKeywordsResponse> {
    private static final int MIN_LONG_SCAN_PAGE_COUNT = 400;
    private static final int MAX_ORDINARY_TERM_COUNT = 64;
    private static final int MAX_ORDINARY_CONDITION_COUNT = 16;
    private static final int MAX_ORDINARY_CANDIDATE_COUNT = 4096;

    /** The remaining time divided by this is kept for the response and the gateway's join. */
    private static final int RESPONSE_TIME_DIVISOR = 3;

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
                || DocumentMatcher.countClauses(request.getFilter()) > MAX_ORDINARY_CONDITION_COUNT
                || request.getCandidateCount() > MAX_ORDINARY_CANDIDATE_COUNT) {
            return ReadCost.FULL_SCAN;
        }
        return store.getDatabase().countPages(request.getWorkspaceKey()) < MIN_LONG_SCAN_PAGE_COUNT
                ? ReadCost.SHORT_SCAN
                : ReadCost.LONG_SCAN;
    }

    @Override
    public boolean reflectsVersion(SearchableTextStore store, long minVersion) {
        return store.getDatabase().getCoverage().coversWorkspace(request.getWorkspaceKey());
    }

    @Override
    public DocumentFilter getFilter() {
        return request.getFilter();
    }

    @Override
    public SearchKeywordsResponse readRows(SearchableTextStore store, Freshness freshness) {
        SearchDeadline deadline = startDeadline();
        deadline.requireNotExpired();
        boolean covered = store.getDatabase().getCoverage().coversWorkspace(request.getWorkspaceKey());
        if (!covered && !request.getAcceptsIncomplete()) {
            // The gateway then tries the other replicas, and this one again.
            throw new RpcException(RpcStatus.UNAVAILABLE, "the workspace's keyword postings are being built");
        }
        context.searches.increment();
        SearchKeywordsResponse.Builder response = store.getDatabase().searchWorkspace(request, deadline);
        // The backfill goes by key, so a document that it has not reached can have any version.
        return (covered
                        ? response.setFreshness(freshness)
                        : response.setFreshness(Freshness.getDefaultInstance()).setIncomplete(true))
                .build();
    }

    private SearchDeadline startDeadline() {
        long stopMillis = deadlineMillis - (deadlineMillis - context.getNowMillis()) / RESPONSE_TIME_DIVISOR;
        return new SearchDeadline() {
            @Override
            public boolean isNear() {
                return context.getNowMillis() > stopMillis;
            }

            @Override
            public void requireNotExpired() {
                if (context.getNowMillis() > deadlineMillis) {
                    throw new RpcException(
                            RpcStatus.TIMEOUT,
                            "the keyword search exceeded timeout_millis=" + request.getTimeoutMillis());
                }
            }
        };
    }
}
