# Where the written bytes go, and a garbage budget for the node

## Problem

An edit wrote 44 KB in the scale model, against a target of 20, and nothing said what wrote them. The engine now counts its
[I/O by source](../server/storage/src/main/java/com/worthwise/storage/file/package-info.java). KB for an edit, from one run each:

| | Before | After: first 5 minutes | After: next 5 minutes |
|---|---|---|---|
| Write-ahead logs | 4.3 | 4.3 | 4.6 |
| Appended text | 4.7 | 4.3 | 4.6 |
| Collection of text | 16.4 | 7.3 | 12.2 |
| Flushes of rows | 2.3 | 2.1 | 2.2 |
| Compactions of rows | 8.4 | 4.6 | 4.8 |
| Vector segments and journal | 15.3 | 8.4 | 13.2 |
| Smaller tables, and the file system | Not separable | 1.4 | 1.3 |

*Before* is three local nodes with a ninth of the scale model's data, rate and caches for each, after earlier edits. *After* is three machines of the
scale model, after an import. It includes [the changes to compaction](storage-block-cache.md#with-the-page-cache).

## Options for collection

A simulation ran the reference edits on one replica's values, with the engine's selection and packing rules. It is not in the repository.
The figures are means from the 4th to the 24th edit for each page. The size is relative to the import; the live values are 1.13 of that. An edit appends 875 bytes.

| Garbage left; interval | Other change | Bytes copied for an edit | Size |
|---|---|---|---|
| 8%; 5% (before) | | 3,597 | 1.24 |
| 8%; 5% | Deltas and short pages in files of their own | 3,574 | 1.24 |
| 15%; 5% | | 2,080 | 1.32 |
| 15%; 5% | Deltas in files of their own | 2,205 | 1.32 |
| 15%; 5% | Greedy selection, without the age | 2,277 | 1.32 |
| 15%; 5% | The age since the last packing | 2,038 | 1.32 |
| 15%; 5% | Three times as many files | 2,051 | 1.32 |
| 18.5%; 5% | A new page at a quarter of changed text instead of a third, which appends 66 bytes more | 1,943 | 1.32 |
| 10%; 16% | | 1,959 | 1.34 |
| 30%; 5% | | 1,097 | 1.49 |
| 60%; 5% | | 575 | 1.80 |

- We had expected much from separating hot and cold values. Files in address order already do that, by age.
- Only the mean garbage matters, and not how often it is collected. A long interval needs a third of the scans and forced flushes.
  Its fault was the peak, because after an import all replicas reach theirs together.
- **So the budget is now the node's**: 15%, from which the database with the largest share is collected, down to 7.5%. The total stays
  constant. Counting garbage without a scan was not built, and scans take 0.5 to 2% of the CPU in profiles of 30 s.
- With that budget, the three machines had 3,913 bytes for a chunk after 11 minutes, and 4,080 in a sample 3 minutes later. So **a new page
  is made at a quarter**, which saves about 55 bytes for a chunk by the simulation. A budget of 13% (`3bba9adf`) was withdrawn when packed vectors freed more space.
- A node with little data allows 40%, up to 256 MiB. In [the cached case](cached-regression.md), collection had taken 8.8% of the CPU.

## Why 20 KB is out of reach

The write-ahead logs, appended text and flushed rows are 11 KB before any byte is rewritten or any vector is stored. One more percent of
garbage costs about 18 bytes of disk for a chunk, and saves about 0.6 KB. Reducing collection to 3 KB would take 60% of garbage and 800 more bytes
for a chunk. Disk size decides the machine count, and written bytes do not.

## The write-ahead log read before it wrote

Its files are recycled, and under a memory limit they have left the page cache by then. A write that ended inside a block made the kernel read
that block first: 0.3% of the CPU, and a disk read before the fsync. Writes are now padded to 4 KiB. After a restart, the replayed
files were cached in large folios, and the kernel accounted 290 KB for an edit. A recycled file is now evicted first.
