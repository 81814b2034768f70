# What the gateway does when a node stops answering

**Problem.** A paused or partitioned node closes no connection. The gateway has to notice by itself, within 200 ms for a search, and
without sending a write twice. The numbers here are virtual time in `SearchSimulationTest` and `WriteSimulationTest`.

## Reads from a store

A fixed hedge for every slow read was rejected by reasoning: under overload every read is slow, and hedging doubles the load. The
gateway tells a silent node (no answer to anything) from a slow one, hedges against the first after 30 ms and against the second after
120 ms, within a budget of 5% of reads. With a store node paused or killed, every search of the test takes at most 100 ms.

At first, hedges against a silent node needed no budget. That was a wrong guess: a node that is short of CPU is often silent for 30 ms.
Single runs on a busy machine, one gateway, 60,000 chunks, 30,000 edits/s and 7,200 searches/s offered, far above capacity. The machine's load
and the data differed between runs, so they show no reliable gain:

| Hedge against a silent node | Edits/s | Searches/s | Search p50, p99 (ms) | Hedges |
|---|---|---|---|---|
| No budget (17 s of load) | 14,261 | 1,278 | 277, 2,654 | 171,999, with the reads that wait for a version |
| Budget, except for reads older than 500 ms (27 s) | 14,897 | 1,848 | 99, 2,480 | 72,691 |
| Budget, except after 500 ms of silence (27 s, kept) | 19,026 | 1,797 | 53, 2,218 | 40,713 |

No run had a violation. In the last one, 37,772 requests got 429 and 35,405 searches were `partial`, because the text and metadata stores
lagged or did not answer while writes were still accepted. [overload.md](overload.md) continues from there.

A replica that is cut off from the log answers promptly, with old data. Its lag alone proves nothing, because an embedder backlog looks the
same. So the gateway asks both replicas for the next version, and avoids one only if its peer has it.

The first version avoided such a replica for 3 s. The test failed: whenever the 3 s ended, searches went back to the stale replica and
missed a page that had been written 10 s before. The reported freshness was truthful, but the results were needlessly old. Now the replica stays
avoided until a background probe finds it current.

## Writes

A write cannot be hedged, and a short timeout turns slow successes into 504s. So the timeout is long, and a request that stalls for 150 ms only
makes the queue hold later writes while a linearizable read looks for the leader. With the leader paused, a held write succeeds
within 1.5 s, and one that reached the old leader ends within 2.5 s.

The first version never resent a write whose answer was lost, although it had a `source_version`: the attempt's timeout and the write's
deadline were both 10 s, so no time was left. The first unknown outcome now renews the deadline.

Only single operations are resent. A resent sequence on one document could interleave with its delayed first attempt.

## Freshness

Including the text and metadata replicas in every `searchable_version` would report lag that did not affect the response, and would make
`min_version` wait for it. They count only when a candidate was dropped because of them. All scans of a refill count, not only the
last: metadata pinned after the first scan can hide a chunk that a later scan finds.
