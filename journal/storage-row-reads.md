# Less RocksDB for an edit

## Problem

Gets took 105 µs of an edit, and flushes and compactions 117. The target for both was 100, with no get on a request's path.
**It is missed where memory is as short as in the reference run: the replay below fell from 180 to 142 µs. Log rows and metadata are still read with gets.**

## Method

Two profiles of whole clusters were overloaded, and are not comparable. So a replay, which is not in the repository, drove the engine on one node's databases of 2.4 million chunks with UUIDs. It rewrites their
rows with skew, reads a log row for each edit, and reads 14 metadata rows and 14 texts for each search. Figures are for an edit of the cluster, from one run each on a busy machine. Equal runs differ by up to 20%.
The text reads include the reads of their blob files. A node of 1,214 MiB gives the engine 68 MiB, and one of 1,700 MiB gives it 194.

| Engine | Flushes and compactions, µs | KB written | Log rows, µs | Metadata, µs | Texts, µs | Row files, MB |
|---|---|---|---|---|---|---|
| 68 MiB, before | 97 | 10.6 | 22 | 32 | 30 | 424 |
| 68 MiB, after | 58 | 5.3 | 25 | 33 | 26 | 511 |
| 194 MiB, before | 17 | 3.0 | 17 | 25 | 22 | 545 |
| 194 MiB, after | 17 | 3.0 | 17 | 25 | 12 | 546 |

## Compaction

Below 96 MiB, every table was compacted after 4 flushes. That rule was meant for nodes of 1 GiB with hundreds of replicas, and now applies below 40 MiB of RocksDB's memory.

| 68 MiB, each by itself | µs | KB | Row files, MB |
|---|---|---|---|
| After 4 flushes | 79 | 10.5 | 418 |
| Universal compaction with 40% of space amplification | 74 | 8.6 | 457 |
| **After 10, and metadata after 4** (the tables' usual 8 to 16 were kept) | 51 | 6.6 | 511 |
| After 10, and metadata after 8 | 49 | 6.2 | 531 |
| After 16 and 8, with a larger base level | 47 | 5.2 | 575 |

The added space is that of a few more flushes, so it follows the memory and not the data. The kernel takes 40% of the time, and no function of RocksDB over 4%.

Two changes bound the work for each replica, and were not measured by themselves. A store replica flushes after 2 MiB or 5 minutes instead of every 30 s. Only an erasure makes a flush replace the manifest.
The Java binding cannot name those two options at run time, so `RocksManifest` calls a private constructor. `DatabaseErasureTest` searches the manifest.

## Blob references

A reference took 130 bytes in the row cache with its key, and 80 in a block. It now takes 32 in a table of its own, by 128 bits of hash, which a scan fills when a replica opens.
That takes the text reads from 36 to 26 µs at 68 MiB, where more files in level 0 had slowed them, and from 22 to 12 at 194 MiB. With a hash of 64 bits an entry would take 24 bytes, but a collision would return another page.

## What remains

| Rows | Bytes for a chunk of the cluster, to hold all in memory | |
|---|---|---|
| Metadata, two copies | About 75 | The engine has 55 to 68 in all, and memtables need half of that |
| The log's rows, at the leaders | About 40 | An edit needs the old chunk list |

So a hash table for them would miss as often as the caches do now. The reads of blobs are those of the hits' pages, which only another text layout reduces.

## The version map

A start scanned every row. The live versions are now stored, with one small row for each batch: see `StoredVersions`.

| Option | Verdict |
|---|---|
| Store the bitmap at each flush | RocksDB also flushes by itself, and a bitmap behind the rows would hold replaced versions |
| Scan the change index instead | It is still an entry for each document and tombstone, and does not tell them apart |
| **Segments of the bitmap, and a delta for each batch** | Chosen |

`PartitionPropertyTest` found a fault in the first version. A purge writes no delta, so a start brought back a version of a deleted workspace, and a check answered "absent" for a page that had been written
again. A candidate at or below the deletion version is now read from its row.

A real cluster showed a second fault: a partition that began empty never stored its map. With 3 million narrow chunks on three nodes and six busy cores, a node was ready 18 and 19 s after `kill -9`.
Its maps then took 0.3 MB instead of 4.1, so it had scanned no row. Larger sizes were not run. A split, a state copy and a restore still cause one scan.
