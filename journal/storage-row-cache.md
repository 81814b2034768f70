# A row cache and a write-back buffer in front of RocksDB

## Problem

In a profile of a three-node cluster at 6,000 edits/s, the log and the text and metadata stores took about 560 of
2,450 µs of CPU for an edit, against a target of 475 for everything. Memtable skip lists alone were 243 µs. An edit makes
about 20 mutations and 7 point reads over all replicas, and its 0.24 searches make 8 more reads. Each cost about 6 µs,
nearly all of it in cache misses: batches have about ten rows in random key order.

## Method

A single-threaded replay, which is not in the repository, ran the reference workload (1 million chunks, 250,000 edits,
1 GiB of `storage.memory`) through `PartitionState`, `TextStore` and `MetadataStore` on RocksDB. Entries had 10
operations and feed batches 40. Hits were drawn uniformly from the searched workspace, 11.5 pages for a search. Figures
are µs of thread CPU for an edit, on a **busy machine**, four or five variants at a time, one run each. *Writes* is three
log, two text and two metadata replicas. Eight percent is noise.

## RocksDB options, each by itself

| Variant | Writes | Version check | Metadata read | Text read | Background, one replica of each | Kept |
|---|---|---|---|---|---|---|
| Unchanged, three runs | 157, 163, 173 | 19 to 21 | 18 to 20 | 58 to 62 | 37 to 44 | |
| Memtable Bloom filter | 150 | 17 | 16 | 54 | 37 | yes |
| Data block hash index, restart interval 4 | 137 | 17 | 16 | 53 | 42 | yes |
| HyperClockCache | 149 | 17 | 17 | 56 | 41 | no: near the noise |
| Interpolation search in index blocks | 187 | 23 | 22 | 68 | 35 | no |
| `multiGet`, repeating absent keys with `get` to expose corruption | 162 | 19 | 18 | 57 | 37 | no |
| Memtables of 4 and 16 MiB | 134 | 18 | 17 | 56 | 62 | no: moves the cost |
| Hash memtable | 89 | 16 | 14 | 52 | 43 | no: each ordered cursor sorts the memtable |
| Transparent huge pages for malloc and the heap | 158 | 20 | 18 | 58 | 38 | no |

No usable option gained more than a sixth, so the fix had to keep small operations away from RocksDB.

## The cache and the buffer

| Variant | Writes | Version check | Metadata read |
|---|---|---|---|
| Row cache alone | 156 | 5.0 | 4.8 |
| Write-back buffer alone | 138 | 21 | 18 |
| Both | 102 | 5.1 | 4.9 |
| Both, with 256 MiB | 107 | 12.5 | 11.9 |
| Both, prefetching, and the two kept options | 84 to 93 | 3.1 to 3.4 | 3.1 to 3.3 |

- The cache alone did nothing for writes. The guard's read had been warming the skip list path for the write.
- The buffer gains by sorting and by running RocksDB's code in long loops. It was also expected to absorb rewrites of
  hot pages, but 4 MiB hold only about 1,500 edits.
- A hit first cost 1.6 µs: two dependent misses to memory. Touching the index sets of all keys, and then their records,
  lets the misses overlap.
- The cache's shards were `synchronized`. With compact object headers, a monitor that was ever contended is found
  through a hash table, which took 18 µs for an edit in the cluster. A `ReentrantLock` removed that.
- The cache made the log's own map of workspace rows redundant. Removing it saved 1.5 µs for each replica.
- Caffeine was not measured. It would keep millions of short-lived rows on the heap, and cannot overlap its misses.
- A snapshot drains the buffer. The version check therefore reads by key, and reads the workspace row before and after;
  only if that changed does it take a snapshot. Answering from the workspace row alone was not built: the whole check is
  now 3 µs for an edit.
- Vector replicas were first written through, because every scan takes a snapshot. Now a scan drains the buffer only if
  it holds a key of that workspace.

## In the cluster

Three nodes and the load generator on one 8-core VM, 500,000 chunks, 1,500 edits/s, 40 s, one run each. µs for an edit:

| | Before | Cache and buffer, vectors written through |
|---|---|---|
| All server CPU | 3,288 | 2,829 |
| Log, store runtime, text, metadata, compression and RocksDB threads | 1,130 | 743 |
| Log: write, read rows, version check | 167, 104, 33 | 63, 30, 5 |
| Text and metadata: guard, metadata read | 73, 40 | 28, 7 |

At 2,500 edits/s, which saturates that VM at times, buffering the vector replicas together with the lock and the
removed map took all server CPU from 2,236 to 2,085 µs, and the vector replicas' threads from 248 to 160.

## Memory

The row cache and the chunk cache get a sixth of `storage.memory` each. A node with all roles needs about 800 bytes for
each page to cache all its small rows, or 100 bytes for each chunk (estimated). With less, reads fall back to their old
cost and writes keep their gain, as the row with 256 MiB shows.
