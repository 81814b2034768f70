/**
 * Search: candidates from the vector shards, joined with the version map, the metadata store and the text store. Every
 * hit passes a linearizable version check that began after the search did, and reported freshness never exceeds the
 * truth.
 *
 * <h2>Forwarding</h2>
 *
 * <p>{@link SearchForwarder} sends a search to a node that has the workspace's vector shard together with its text or
 * metadata, as the controller's placement groups arrange. That node admits the search, reads its own replicas, and
 * compresses the response if the sender is in another failure domain.
 *
 * <p>A search is not forwarded if the workspace spans vector shards, or if those nodes lack the gateway role. Nor is
 * one with {@code exact}, {@code min_version}, {@code explain_document_id}, a {@code top_k} above 100 or a body above
 * 32 KiB. A search whose response exceeds 2.5 KiB for each hit runs again at the first gateway.
 *
 * <h2>Steps of a search</h2>
 *
 * <ol>
 *   <li>{@link QueryEmbedder} embeds the query, in the order of its {@link EmbeddingQueue} and within its {@link EmbedderRateLimit}. While four calls are running, queries wait for one of them, at most for
 *       {@code gateway.query_linger}, and share the next call. If this node has a log replica of the partition, the
 *       search first takes that replica's read confirmation, so the leader needs no round trip for the version check.
 *   <li>One replica of each vector shard is scanned for slightly more than {@code top_k} candidates. With many shards,
 *       each is asked only for its expected share plus a margin: 5 instead of 15 for {@code top_k} 10 on 16 shards. A
 *       shard whose last candidate is among the best {@code top_k} is scanned again for the full count. A shard with an
 *       index scores only that many full codes, and returns the handles and upper bounds of its other promising chunks.
 *       A second call scores those that can outscore the {@code top_k}-th candidate of all shards.
 *   <li>For the best {@code top_k}, {@link CandidateJoin} reads the version map, the metadata and the text in parallel.
 *       If a metadata or text replica is behind the version map, it is asked to wait for that version, for 1 s or half
 *       of the remaining time.
 *   <li>Each refill joins twice as many candidates as the round before. When a shard's unread candidates could outscore
 *       the remaining ones, it is scanned again for four times as many, up to 65,536.
 *   <li>{@link ContextReader} reads the contexts of the final hits.
 * </ol>
 *
 * <p>Scans evaluate the whole filter, and compare {@code document_ids} by hash, so the gateway compares the keys. With
 * {@code max_hits_per_document}, a search starts with up to three times as many candidates, skips those of a document
 * that has its hits, and excludes that document from its next scan.
 *
 * <p>A search starts again with the new shard table when a replica answers {@code MOVED}, or when the version check
 * reveals that one of its vector shards has changed. A search that times out without hits gets 429 if a store has
 * refused a read of its workspace meanwhile, and otherwise looks like an outage.
 *
 * <p>{@code searchable_version} is the least freshness of all scans, and of any text or metadata shard that lagged or
 * failed at the cost of a candidate. A shard that did not answer contributes the last value that it reported to this
 * gateway, for a vector shard about this workspace, or 0. The status of a workspace has no candidates, so it asks every
 * shard of the three stores.
 *
 * <h2>Keyword and hybrid ranking</h2>
 *
 * <p>In the modes {@code keyword} and {@code hybrid}, another {@link Ranking} supplies the candidates. A workspace that
 * spans text shards is searched in two rounds. The first sums the shards' statistics, so that their scores are
 * comparable. A shard that misses it is asked again after the second round, which is repeated if the shard then
 * answers.
 *
 * <p>{@link FusedRanking} takes {@code top_k} + 30 candidates of each kind. The baseline of the vectors is the lowest
 * candidate's score. That of the keywords is half of the lowest, or 0 if there are no further matches, so that many
 * equal matches still precede the chunks that do not match. Keywords weigh 1 + 6 / wordCount times as much as vectors.
 *
 * <p>Only the best {@code top_k} vectors, and a few spare ones, are read and scored. The other 30 are estimates from
 * the planes in memory, which set the baseline and raise keyword candidates. They are read only if the join drops more
 * candidates than are spare.
 *
 * <p>A workspace in several vector shards, or one whose large index has answered this gateway within 30 s, searches its
 * keywords first, unless the search has {@code min_version}. If a vector by itself would need a scaled score of 0.15 to
 * precede the {@code top_k}-th keyword candidate, the shards make reduced scans, and score a quarter as many vectors.
 * They also get the keyword candidates, so that no scan misses one.
 *
 * <h2>Choice of a replica</h2>
 *
 * <p>{@link ReplicaSelector} prefers this node's failure domain, unless that replica's node has over 16 more of this
 * gateway's reads in flight than the other. A forwarded workspace is hot if it has over a third of its shard's
 * searches. The hedge delay is the usual latency plus four deviations, and at least {@code gateway.hedge_delay}.
 *
 * <ul>
 *   <li>A node that is over 1.5 times as slow as the other replica's gives up to 97% of its workspaces to that one.
 *   <li>If a node has answered nothing for the hedge delay, the read is hedged, and the node is avoided until it
 *       answers. One read in every 500 ms tries it. After 500 ms it ranks below other avoided replicas.
 *   <li>If a node answers other reads, but not this one for two hedge delays, the read is hedged unless it is an
 *       {@code exact} scan.
 *   <li>A node that answers again after at least 1 s of silence, and a replica that is new or has just caught up, gets
 *       a {@link SlowStart}: its share of the reads grows quadratically for 20 s.
 *   <li>A read that goes to a silent node, to one that is three times as slow, or into a slow start is also sent to the
 *       other replica, at once and outside the budget.
 *   <li>A replica that refuses, or that after 200 ms lacks a version which its peer has, is avoided until a background
 *       probe finds it current, for at most 60 s.
 *   <li>If a vector replica reports more than 500 ms of lag, all replicas are probed for the next version. An embedder
 *       backlog delays them all, and changes nothing.
 *   <li>If no replica answers for 250 ms, the shard table is fetched, in case they were all replaced.
 * </ul>
 *
 * <p>Hedges have a budget of 1 read in 20, so that they cannot amplify an overload, with a reserve of 256 for the
 * moment when a node goes silent. A read that waits for a version, or whose node has answered nothing for 500 ms, needs
 * no budget.
 */
package com.worthwise.gateway.search;
