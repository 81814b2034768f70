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

Not tried: index and filter blocks inside the cache, universal compaction, and reading the blocks of one request concurrently.
