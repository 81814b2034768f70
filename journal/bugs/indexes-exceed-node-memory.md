# The kernel killed nodes whose indexes filled their budget

**Found by** an independent tester of overload (a model).

**How it showed.** Three nodes of 4,000 MiB imported one workspace of 6 million chunks. When the targets of its split loaded their indexes, the kernel killed one or two, in three runs of three:

```sh
benchmarks/limit-memory D 4000 --size 6000000 --large-chunk-share 1 --large-traffic-share 1 --seed 9117 --search-mode hybrid --rate 2000 --warmup 90s --duration 45s
```

**Cause.** A fourth run, with native memory tracking and samples of `smaps` and `memory.stat`, found no leak. The plan grants indexes 1,466 MiB, and leaves 110 of the 4,000 unassigned. A node that
thrashed at 3,975 MiB had:

| Use | MiB |
|---|---|
| Heap | 1,211 |
| Lists of the indexes, in huge pages | 1,030 |
| malloc: RocksDB's cache 455, the JVM with the row caches 298, and the residual planes, the document sections and free memory | 1,516 |
| The collector's tables, code, classes and stacks | 215 |

The overhead thus exceeded its planned 500 MiB; the surviving node's malloc retained 300. That is what `MemoryGovernor` is for, but it could shrink only the cache of extents, whose memory the
indexes had already taken. It withheld its maximum without freeing a byte, and then stopped trimming too.

A run with only the first fix showed a second cause. malloc had huge pages, and a trim unmaps parts of them. The cgroup stays charged for those parts until the kernel splits the pages, and it
evicts the page cache first: a node had 3,249 MiB resident and 36 of page cache, and was at its limit.

A third cause appeared in the metrics of a later run. The first load of an index can last as long as the import, and its reservation stayed that of 50,000 chunks: 52 MiB for 4 million.

**Fix.**

- A loading index reserves what an import adds to it.
- When the cache has nothing left, the governor evicts indexes: small ones, then residual planes, then the lists of the smallest large ones. It admits them again only as far as memory is
  measured to be free, so they do not alternate between loading and eviction. Near the limit it checks every 50 ms.
- malloc has no huge pages. Their gain had never been measured, and the lists have their own.
- What grows with the cores is bounded: thread pools are sized for one core for each 48 MiB at most, and a thread caches no I/O buffer above 256 KiB.

A larger planned overhead was rejected: it would waste memory on most nodes, and still be a guess.

**Tests.** `MemoryGovernorTest`, `IndexCacheTest` and `SearchTest.indexThatLoadsDuringAnImportReservesTheImportedEntries`.

With 2,550 MiB, which cannot hold the indexes, one run on an idle machine went through the import, the splits and the traffic. No node was killed, and the highest resident size
was 2,365 MiB. It was stopped during the measurement of recall, so it has no latencies.

**Cost.** A node that would have been killed searches without some planes, or scans a shard from disk, and logs that. The CPU cost of malloc without huge pages was not measured.

## A split cut over to a part without an index

No node was killed in four runs with the governor's fix, three of them on an otherwise idle machine of 32 cores. In those three, the search p99 was 1.7 to 2.1 s, and nearly every search got 429 or was `partial`.

The source's index leaves its two nodes no room for the targets' indexes. The split cuts over all the same, because waiting would free nothing, and one of its three parts then has no
replica with an index. Its searches scan 2 million chunks, never finish, and take the disk from the loads. In the last run those ended 140 s after the cut-over, and the warm-up is 90 s.

Two changes preceded that run, and neither was measured alone:

- A scan gets 2 threads while its index loads, instead of 3/8 of the cores. Loads beside scans advanced by about 6,000 chunks/s on a node before, and by 11,000 to 25,000 after.
- A load encodes the vectors of a concurrent import in parallel. In an earlier run the source's first load had started again after 4.8 million chunks, probably because its queue overflowed.

**Fix** (`IndexHandover`, for workspaces of at least five times `vector.cache_threshold_chunks`).

- If a target on its node lacks the memory, a replica of the source releases its index, provided that a peer keeps one. The first replica to load it keeps it, or of several the one with the lowest ID.
  A first version always chose the lowest ID, and released nothing while that replica was still loading after a restart.
- A target delays the cut-over while such a release is due, so each part has a replica with an index.
- A replica without the index refuses searches while a peer has it, and the gateway asks that peer.

**Tests.** `IndexHandoverTest`.

**On real processes, at an eighth of the size.** Three nodes of 1,700 MiB had 774,000 chunks, 200 edits/s, `vector.index_cache_size=205MiB`, `vector.cache_threshold_chunks=30000` and
`shard.max_chunks=520000`. There was one run of each build, on an overloaded machine:

| | Before | After |
|---|---|---|
| Scans from the disk after the cut-over | 830 | 0 |
| Errors | 803 | 182 |
| Searches that failed or were slow in 100 s | 1,744 | 1,625 |

The cold start caused most of the last row, so **these runs do not show that the latency limits are met**. With the fix, no search failed or was slow later than 6 s after the cut-over.

**At full size.** The command above ran once, at a load average of 100 to 150 on 32 cores, which says nothing about latency. No node was killed, no answer was wrong, and recall was 0.976. One source released its
index, and each of the three parts had one at the cut-over. The split lasted 4.5 minutes and covered the whole measurement, in which 91% of the searches got 429. **The limits remain unshown.**

A run with 2,550 MiB and 4.4 million chunks, at a load average of up to 200, went through the splits and the traffic. The highest resident size was 2,427 MiB, and every search was refused, partial or slow.

**Cost.** One replica serves all searches of the source while the targets load. The peers' polls need cluster version 5, so an upgraded cluster has the fix after `upgrade finalize`.

## On an idle machine

That command ran alternately with both builds on 32 idle cores. With `72dd1221`, the kernel killed a node in two runs, and the third was stopped after nine minutes. With `090335d5` no node died and no answer was wrong, but **every run missed its limits**:

| Run | 1 | 2 | 3 | Limit |
|---|---|---|---|---|
| Search p99 in ms | 1,157 | 892 | 2,310 | 200 |
| Searches that got 429, of about 21,600 | 18,815 | 14,849 | 21,616 | |
| Ack to searchable p99 in s | 7.6 | 2.4 | 35.5 | 5 |
| Recall | 0.982 | 0.985 | 0.878 | 0.95 |

**This is open.** Neither the refusals nor the low recall were traced, no fix was tried, and no test shows them.
