# Where the memory for rows goes

## Problem

On nine machines at 14,000 edits/s, `RocksDB.get` took 365 of an edit's 2,980 µs: 106 for the leader's row, 104 for the metadata of hits, 42 for their blob references, and the rest for late replicas and background work.
Its 1.8 block reads took 208 µs: 113 in `pread`, 43 in `malloc`, and 18 to insert and evict. Filters took 23, indexes 25, memtables 10 and JNI under 20.

Outside the block reads, no function is slow. The code and its data are cold: after 16 MiB of other memory had been touched, a lone get from the page cache took 35 to 40 µs, and 15 rows of one workspace took 120.
So only fewer gets and fewer blocks help. **The rows that a node's requests read, about 235 MB, nearly fit its memory, but the row cache had 14.5 MiB.**

## Method

A replay, which is not in the repository, drove the engine with one node's share of the scale model: 1.3 million log rows, of which it reads a third, and 860,000 metadata rows, of which it reads half.
It has the workload's sizes and skew, 14 rows for a search, no blobs, and a cgroup that includes the page cache. Figures are for an edit, from one run each, after about two minutes of peak traffic.
*Waits* are the reading thread's context switches, nearly all for the disk. The machine was overloaded, so CPU compares only between runs that ran at the same time, which the last three did.

| Engine; cgroup, in MiB | Variant | Blocks: metadata; log | Waits | µs | Resident MB |
|---|---|---|---|---|---|
| 194; 560 | Before | 0.64; 0.72 | 0.64 | | 371 |
| 194; 560 | Dense row cache of 66 MiB, which admits every row | 0.70; 0.63 | 0.74 | | 367 |
| 194; 560 | It admits one in eight metadata rows once it is full | 0.83; 0.50 | 0.63 | | 349 |
| 274; 560 | The same, with less page cache | 0.43; 0.42 | 0.54 | | 423 |
| 280; 580 | The same | 0.44; 0.44 | 0.59 | 85 | 431 |
| 280; 580 | **No data block of these tables is cached, and a search makes one `multiGet`** | 0.65; 0.45 | **0.44** | **58** | **340** |
| 280; 580 | The same, admitting every row | 0.51; 0.53 | 0.51 | 64 | 357 |

- **A wrong guess:** a dense cache in the same 194 MiB reads no fewer blocks. It holds 230,000 of 860,000 rows, and a search that lacks a few rows still reads their blocks. It needs more memory.
- Without cached data blocks more blocks are read, but from a page cache that is 90 MB larger, and `malloc` gets back the same few chunks. `fillCache=false` also keeps indexes and filters out of the cache,
  so a read that had to load one is repeated with the option on.
- `multiGet` by itself was 10 to 20% slower than single gets, and 40% for one key. It is there to read a block once for all its rows.

## Changes

| Change | Gain by itself |
|---|---|
| A cached row has two hashes in place of its key of about 90 bytes, and a slot of 4 bytes. CLOCK replaces the ring | A metadata row takes 290 bytes instead of 385 (counted) |
| A loaded row is cached unless that row was written meanwhile. Before, any write to the database prevented it | Not measured. A leader reads a row twice for an edit |
| The row cache borrows 40% of what the vector indexes leave to the cache of segments beyond 64 MiB | Up to 125 MiB on a node of 1,700. The table shows 80 MiB more. The segments' loss was not measured: we estimate 0.1 µs for a MiB, against 1 for rows |
| Blob references get 39 MiB instead of 24, for about 1.3 million of 32 bytes | Not measured at that size |
| Memtables get 56 MiB instead of 87, and a table is compacted after half as many flushes again | The replay wrote 2.6 KB against 2.9 |
| RocksDB's cache has shards of at least 40 MiB instead of 16 shards | Some runs had read 7 to 15 KB for a block of 4 KiB. The probable cause is a shard that the charges for memtables had filled, so that each get read an index again. Three-node runs since then read 3.8 and 3.9 KB |
| The texts of hits are read into pooled buffers | They allocate 12 KB for an edit instead of 21 |
| Write-back buffers are outside the heap and reuse their index. A drain puts rows into the native batch, without an encoded copy | 12 to 17 MiB less heap (counted). Drains allocate 3.7 to 5.5 KB instead of 8.9, at the same CPU |
| The extents of packed blob files are varints on the heap | About 5 bytes instead of 12 (counted). A node with 0.5 million chunks had 187,000 extents, so the scale model's saves about 9 MB (extrapolated) |
| The log's blob tail is 64 KiB instead of 16, and outside the heap | Appends and their fsyncs took 18 to 25 µs against 25: within the noise |
| A hit's metadata is copied without parsing its header | Reading the metadata allocates 2.3 KB instead of 3.9, together with the above |

A static shift of the budgets was rejected, because the index of the largest workspace needs 321 of the 371 MB on its two nodes. Those nodes borrow nothing.
The cache releases a slab with `madvise`, and never frees it, because prefetches read slabs without a lock.

On three nodes of 1,214 MiB, whose row caches are 10 MiB and had borrowed 1 to 11 after 95 s, the metadata of hits took 79 µs against 83, and preparing writes 90 against 105. Those are single runs at different rates on a busy machine.

## What failed

| Trial | Result |
|---|---|
| `HyperClockCache`; indexes outside the cache; no counting of block reads | Within 10% of each other, which is the noise |
| RocksDB's code or `malloc` on huge pages | 26 to 88 µs for a lone get in every variant. The neighbors' use of the shared processor cache decides |
| One read for blobs within 24 KiB instead of 6 | The same 2.23 reads for an edit, of 11.4 KB instead of 9.6. Edits scatter the pages of the workspaces that are searched most |
| A blob tail for the text store too | It could save at most 9 µs, and a full disk was then noticed only by a later flush. `RecoveryTest.fullDiskLosesNothing` failed |

Not built: mapped table files, because a disk error would then end the process; and rows in blob files with an address table, which needs a new format and still one read for each row.

## What remains

A text of a hit costs a direct read and the decompression of its page, about 130 µs for an edit in all. Flushes, compactions and drains take 180 to 280 µs on nine machines, for about 20 rows that an edit writes.
Only fewer rows would reduce that. The reference workload with ample memory was not timed against `bf7e083` with these changes, and blob collection is unchanged.
