# Blocks and caches under the memory limit

## Problem

On 16 machines with 1,700 MiB each, RocksDB reads of metadata rows took 4.3% of the CPU, and those of the text's blob references 1.9%. A block of
4 KiB was not aligned, so nearly every miss read two pages.

## Method

A replay against the engine with one machine's share: 895,500 documents in workspaces of the reference sizes and skew, 231 MiB, and four databases each for
metadata, text and log rows. A step reads the rows of 5 or 19 documents of one workspace, reads 4 log rows, and writes 8 documents. The table has `pread` calls and
KB for a step, from one run each. The page cache, which serves some of those calls, is not modelled.

| Options | Metadata | References | Log | All calls |
|---|---|---|---|---|
| Before: 4 KiB blocks, one block cache, 1/8 for the row and chunk caches | 3.60, 14.6 | 1.52, 6.4 | 2.38, 9.8 | 7.50 |
| Aligned blocks, as in all rows below | 3.48, 13.7 | 1.37, 5.8 | 2.44, 9.7 | 7.29 |
| 8 KiB blocks for metadata and references, longer prefix runs for references | 3.09, 24.8 | 1.02, 8.5 | 2.62, 10.3 | 6.73 |
| The same, and a separate cache of 22% for references | 3.39, 27.2 | 0.31, 2.8 | 2.65, 10.5 | 6.35 |
| The same with 16 KiB blocks for metadata | 3.20, 51.9 | 0.20, 1.9 | 2.66, 10.5 | 6.06 |
| **8 KiB blocks, 20% for references, 1/32 for the row and chunk caches** | 3.24, 26.1 | 0.33, 3.0 | 2.56, 10.1 | 6.13 |
| The same with 4 KiB blocks for metadata | 3.67, 14.4 | 0.38, 3.3 | 2.39, 9.5 | 6.44 |
| The same with 1/3 for the row and chunk caches | 4.17, 16.4 | 0.90, 7.6 | 2.58, 10.2 | 7.65 |

In rows 3 to 7 the metadata bypassed the row cache. With a second page for each unaligned block, the first row reads about 61 KB from the disk, and the chosen one 39.

We had guessed that 16 KiB blocks would save a third of the metadata reads. They save 6% for twice the bytes, probably because a workspace's edited rows are spread over
the files of level 0. A large row cache does harm: a block also holds the rows that the next search of the workspace needs.

## With the page cache

A second replay ran a third of one machine's rows in a cgroup, with all tables and the flush intervals of the peak. One run each.
*Waits* are the context switches of the reading thread, which are nearly all disk reads. Equal runs differ by about 0.04.

| For an edit | Waits | Blocks read: log, metadata, references | KB written |
|---|---|---|---|
| The choice above | 0.67 | 0.73, 0.82, 0.21 | 7.5 |
| A: one block cache with a protected part; 18% for the row and chunk caches; log rows only in the row cache | 0.58 | 0.70, 0.76, 0.19 | 7.2 |
| A without the protected part | 0.66 | 0.70, 0.77, 0.24 | 7.5 |
| A with 4% for the row and chunk caches | 0.56 | 0.91, 0.68, 0.16 | 7.4 |
| A with the log's blocks in the block cache | 0.64 | 0.63, 0.84, 0.22 | 7.6 |
| A with `HyperClockCache` | 0.63 | 0.70, 0.75, 0.23 | 7.5 |
| A with `get` instead of `multiGet` | 0.63 | 0.70, 0.77, 0.22 | 7.4 |
| A with 4 KiB blocks for metadata and references | 0.71 | 0.70, 0.90, 0.25 | 7.5 |
| A with 16 KiB blocks for them | 0.48 | 0.70, 0.63, 0.16 | 7.1 |
| A with their compaction after 4 flushes instead of 8 | 0.51 | 0.70, 0.64, 0.17 | 8.4 |
| A with 30% for memtables instead of 50% | 0.55 | 0.70, 0.65, 0.16 | 12.5 |
| **16 KiB, 4 flushes, `get`, all blocks in the cache, and the largest memtables flushed first** | 0.44 | 0.72, 0.57, 0.17 | 8.1 |

- `multiGet` gains nothing: without io_uring it reads one block after another too.
- The row cache for log rows only breaks even under the limit. It stays for nodes with ample memory.
- Memtables decide the written bytes. RocksDB flushes whichever database writes when their budget is full, however small its memtables are.
- Two-level indexes for all tables took 1.7% of a cluster's CPU, of which 0.7 allocated their iterators. Only tables that are seldom read keep them.
- Reads of rows remain about 12% of the CPU, a third of it in the kernel. No option of RocksDB halves that.
- A lone read of a log row costs about five times as much as one of a search's ten rows. We blamed cold code, and prepared writes in batches of up to ten
  (`5b70c48e`). Relative to applying entries, row reads went from 1.02 to 0.96, but so did the unchanged metadata reads, and compression from 0.35 to 0.37. It was removed.

Not tried: universal compaction, and reading the blocks of one request concurrently. A search reads about three.
