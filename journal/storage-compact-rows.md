# Compact rows

## Problem

With UUIDs, 16 dimensions and three words for a chunk, a chunk should take 500 bytes of disk on all replicas together. A list of 200 readers was stored in nine rows for every page.
**The lists are now stored once. The 500 bytes are missed: a chunk takes 1,055, or 960 with `storage.compress_all_rows`. Without any row it would take 615.**

## Where the bytes are

Three nodes, `bench --text narrow --dimensions 16 --ids uuid --load-only`, then `compact` and a stop. A page has 5.7 chunks. One run each, of 1 million chunks, and of 3 million
in the last column. The figures are bytes for a chunk, without the 32 MiB of `.reserve` on each node.

| Part, with its copies | Before | Default | All rows compressed |
|---|---|---|---|
| The log's rows, 3 | 165 | 165 | 116 |
| The log's change index; its text references | 61; 43 | 22; 26 | 22; 26 |
| Metadata rows, 2 | 99 | 99 | 75 |
| The text store's document rows; its text references, 2 | 58; 29 | 26; 18 | 26; 18 |
| The vector store's document rows, 2 | 82 | 82 | 60 |
| **Rows** | **537** | **439** | **343** |
| Texts in the log, 3; in the text store, with its chunk lists, 2 | 130; 135 | 130; 135 | 130; 135 |
| Vector segments, 2 | 224 | 224 | 227 |
| Postings, 2 | 125 | 125 | 125 |
| **All** | **1,153** | **1,055** | **960** |

- A chunk's hash of 16 bytes does not compress. It is in seven rows, two text rows and two vector records, which is 176 bytes.
- A vector's code is padded to 64 dimensions, so 16 dimensions take as much disk as 64.
- The generator's narrow texts take 43 bytes for a chunk and copy, with the header and the frame of each page.

## IDs

| Option | Verdict |
|---|---|
| A number for each workspace in the keys | Not built. Ranges, splits and copies depend on the order of the whole keys. RocksDB already stores a key's shared prefix once for 4 to 16 rows |
| Pack a UUID into 17 bytes, in the same order | Not built. It would save about 55 bytes for a chunk (estimated), and migrate every table |
| **Zstandard for the last level** | Chosen. It saves that much or more, for any form of ID, and needs no migration |

Rewriting the loaded rows offline gave 453 bytes for a chunk without compression or alignment, 388 with LZ4 and 318 with Zstandard in blocks of 4 KiB, and 351 and 293 in blocks of 16 KiB.
The CPU is from the replay of [storage-row-reads](storage-row-reads.md), with compaction after 10 flushes:

| Last level, µs for an edit | Flushes and compactions | Reads of log rows; of metadata |
|---|---|---|
| Not compressed | 51 | 25; 31 |
| LZ4, all tables | 71 | 25; 35 |
| LZ4, the tables that are seldom read | 59 | 25; 34 |
| **Zstandard, those tables** | 56 | 26; 33 |
| Zstandard, all tables (the setting) | 73 | 32; 52 |

We had expected LZ4 to be nearly free. It cost as much as Zstandard in compactions, and saved less.

## Reader lists

| Option | Verdict |
|---|---|
| The log assigns a number to each list and counts references | Not built. Every entry, feed, copy, backup and repair would carry the numbers, a write would read a list's row, and a wrong count leaks or loses a list |
| **Each database keys a list by its workspace and SHA-256, and sweeps** | Chosen. Nothing above the storage engine sees it. A key cannot name another list, a tombstone is a row like any other, and old rows stay valid |

5,000 pages in 20 workspaces, each with three lists of 200 UUIDs, after `compact`: the nine document rows of a page fell from 74,272 bytes to 2,141, lists included. Segments
still store a list once for each extent, which was 3,400 bytes for a page.

- A list below 256 bytes stays in its row. The reference workload's lists of three users are nearly all distinct, and would only cost a second read.
- The same readers in another order are another list, because `GET` returns the order. With 200 readers in a random order on each page, no list is shared.
- A database remembers only its last 128 lists, and puts any other again. So the lists save disk space, but few written bytes.
- The simulator interns every list of 4 bytes or more. Even so, the fault simulations passed with a key that ignored the list's content. `ReaderListSimulationTest` and `InterningSimulationTest` fail with it.

## Tombstones

They stay in the log's `rows` table. A start no longer reads them, and their index entries are compressed. A table of their own was not built: every scan but the listing of documents needs
them, so it would merge two cursors, each creation would read two tables, and each database would have more files to flush. It would let them be compressed by default. Their size was not measured.
