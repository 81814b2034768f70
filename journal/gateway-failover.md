# What the gateway does when a node stops answering

**Problem.** A paused or partitioned node closes no connection. The gateway has to notice by itself, within 200 ms for a search, and
without sending a write twice. The numbers here are virtual time in `SearchSimulationTest` and `WriteSimulationTest`.

## Reads from a store

A fixed hedge for every slow read was rejected by reasoning: under overload every read is slow, and hedging doubles the load. The
gateway tells a silent node (no answer to anything) from a slow one, always hedges against the first, and has a budget of 5% for the
second. With a store node paused or killed, every search of the test takes at most 100 ms.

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
