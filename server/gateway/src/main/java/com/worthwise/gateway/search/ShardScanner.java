package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Requests candidates from the shards of one store, for one execution of a search. */
interface ShardScanner {
    /** A shard's candidates, in descending score. {@code exhausted} is true if it has no others. */
    record Scan(List<Candidate> candidates, boolean exhausted) {}

    Role getStore();

    /** Returns true if the shards should first be asked for their expected share of the hits only. */
    boolean prefersShortScans();

    /** Returns one answer for each of {@code shards}. The first call names all shards of the workspace. */
    CompletableFuture<List<ShardAnswer<Scan>>> scanShards(
            List<ShardDescriptor> shards, Set<ByteString> excludedKeys, int candidateCount, long deadlineMillis);

    /** The first call of {@link #scanShards}, for a search that needs the best {@code resultCount} of all shards. */
    default CompletableFuture<List<ShardAnswer<Scan>>> scanWorkspace(
            List<ShardDescriptor> shards, int resultCount, int candidateCount, long deadlineMillis) {
        return scanShards(shards, Set.of(), candidateCount, deadlineMillis);
    }

    /** Returns true if a shard has answered without searching all of its part of the workspace. */
    default boolean isIncomplete() {
        return false;
    }

    /** As {@link Ranking#acceptsHit}. */
    default boolean acceptsHit(Hit hit) {
        return true;
    }
}
