# Searching without the database

A whole-cluster profile put the vector store at 703 µs of CPU for each edit (with 0.24 searches), of which 412 were
database reads by searches: point reads for reranking, and scans of small workspaces. A point read cost 2 to 15 µs
instead of the planned 2 to 5, and the sign codes need 50 to 800 of them for a search.

## Options

- A second bit plane in memory would cut the reads to a fraction, but alone exceeds the memory target. Not built.
- Smaller blocks: no clear gain (`vector-codes.md`).
- Full codes on the heap for searched workspaces, in whatever the budget has left after the sign codes. Chosen. A gateway
  sends a workspace to one replica, so only that one caches it.

CPU µs per search from `SearchBenchmark`, `top_k` 10 / 50, busy machine:

| Chunks | Scan | Sign codes | Sign and full codes |
|---|---|---|---|
| 80 | 151 / 58 | 108 / 156 | 18 / 37 |
| 600 | 204 / 453 | 132 / 674 | 33 / 51 |
| 2,000 | 617 / 1,165 | 270 / 1,132 | 93 / 203 |
| 10,000 | 5,271 / 5,874 | 766 / 2,486 | 200 / 392 |
| 100,000 | | 1,773 / 3,911 | 1,105 / 1,837 |
| 1,000,000 | | 11,180 / 17,858 | 8,050 / 6,392 |

The gain depends on memory. In the runs below everything searched fitted. At the memory target of 200 bytes per chunk,
most searches would read the database again; that case was not measured in a cluster.

## In the cluster

Three nodes with all roles, a million chunks of which 400,000 in one workspace, 6,000 edits/s, one run each at a load
average of 70 to 100, in µs for each edit. The first profile, with 703, was of another run, so compare it loosely.

| | With the cache and coalesced pulls | After removing cache misses |
|---|---|---|
| Searches | 140 | 83 |
| of which the filter | 22 | 7, with a 32-bit signature of the readers for each entry |
| of which scoring full codes | 28 | 11, by touching 16 codes before scoring them |
| of which the sign code scan | 39 | 33 |
| Quantizing | 7.7 | 4.1, with integer sums |
| Replica loops, two replicas | 168 | 143 |

Half of the loops' time is RocksDB: 55 µs of memtable inserts and 21 µs for reading the document's row. Writing a pending
row only if it outlives a second would save about a third of the inserts. It needs a journal for recovery and a hook
before each copy and verification, and was not built.

## Overload

On a saturated node, searches of one large workspace kept two seconds of work in the worker pool's queue, so most expired
after doing their work, and the pool's other users starved. The vector store first shed searches once the queue had stood
for a second. That was removed when the replica runtime got a queue that does the same for every store.

## The lock

On separate machines, a shard of 3.8 million chunks with 500 writes/s served 38 of 270 searches/s on a node that was 80%
idle. Each search found queued changes, took the write lock and downgraded it, so the next waited for its whole scan.
Releasing the lock instead lets searches run in groups, but each group still waits for its slowest member. Searches now
leave the queue alone and lower their freshness by its oldest change, as they do for pending chunks.

That was not enough. Clustering still held the write lock, in slices of 20 to 100 ms. It now finds the nearest centroids
under the read lock and takes the write lock only to move entries and split clusters. One workspace of 990,000 chunks
with 1,800 edits/s and 435 searches/s, from 35 s after its import, one run each at a load average of about 50:

| | Search p50 | p99 | Failed requests | Recall |
|---|---|---|---|---|
| Clustering under the write lock | 274 ms | 963 ms | 0.8% | 0.969 |
| Planned under the read lock; full codes filled in 16 times fewer batches | 28.5 ms | 104 ms | 0 | 0.967 |

`hot-split` at scale 0.02 with 2,000 writes/s still had a search p99 of 909 and 1,982 ms. In thread dumps, 127 workers
waited for the lock: a search with `min_version` queued for the write lock behind the planner's read lock, and all others
behind it. The planner now copies its entries and computes without a lock, and such a search waits only if the queue
holds its version. One run then had 394 ms, at a load average of 66, which is still above the limit of 200 ms. The cause
of the rest is in [hot-split-latency.md](hot-split-latency.md).
