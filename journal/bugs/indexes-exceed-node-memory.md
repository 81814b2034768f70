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

**Fix.**

- When the cache has nothing left, the governor evicts indexes: small ones, then residual planes, then the lists of the smallest large ones. It admits them again only as far as memory is
  measured to be free, so they do not alternate between loading and eviction. Near the limit it checks every 50 ms.
- malloc has no huge pages. Their gain had never been measured, and the lists have their own.
- What grows with the cores is bounded: thread pools are sized for one core for each 48 MiB at most, and a thread caches no I/O buffer above 256 KiB.

A larger planned overhead was rejected: it would waste memory on most nodes, and still be a guess.

**Tests.** `MemoryGovernorTest.evictsIndexesThatLeaveNoCacheAndAdmitsThemWhenTheyFitAgain`, `MemoryGovernorTest.waitsForAnEvictedIndexToBeFreed` and `IndexCacheTest`.

**Cost.** A node that would have been killed searches without some planes, or scans a shard from disk, and logs that.
