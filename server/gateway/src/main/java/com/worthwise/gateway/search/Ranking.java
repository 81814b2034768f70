package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The candidates of one search, in descending score. A method is called only after the previous call's result has completed. */
interface Ranking {
    /** Reads enough to hand out the best {@code count} candidates. It fails if no vector shard answers. */
    CompletableFuture<?> start(int count);

    /** Removes and returns the next candidates, at most {@code maxCount}. Returns none if it needs {@link #refill}. */
    List<Candidate> takeCandidates(int maxCount);

    /** Reads further candidates. Call it only if none could be taken, and the ranking is not exhausted. */
    CompletableFuture<?> refill();

    /** Tells the ranking that no further chunks of these documents are needed. */
    void skipDocuments(Set<ByteString> documentKeys);

    boolean isExhausted();

    /** Returns false if {@code hit} was ranked for content that its document no longer has. */
    boolean acceptsHit(Hit hit);

    /** Returns the rankings that read shards for this one. */
    List<ShardRanking> listSources();
}
