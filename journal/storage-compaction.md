# Blob files, garbage and compaction

RocksDB's blob files, which this entry tunes, were later replaced: see [storage-blob-files](storage-blob-files.md).

## Problem

The target is 4,000 bytes of disk for each chunk. At 2 million chunks, after two minutes at 2,500 edits/s, a cluster had
4,113: about 1,020 in the log's pages, 930 in the text store's, 1,560 in vectors and store rows, 160 in the log's rows and
450 in the write-ahead log. Five copies of the compressed text are 1,520, so the pages may carry little garbage, and
removing it costs CPU.

## Options

The replay of [storage-row-cache.md](storage-row-cache.md) rewrites each page twice. Busy machine, one run each.
*Background* is µs of flush and compaction for an edit, for one log, one text and one metadata replica. *Size* is the
mean in MB of all their copies at 1 million chunks; 1,837 are live.

| Variant | Background | Size |
|---|---|---|
| Blob files; each compaction moves the live blobs of the oldest 25% | 36 to 42 | 2,520 |
| **The same with 256 KiB of readahead** | 35 | 2,527 |
| **Compaction after 2 files in level 0 instead of 4** | 40 | 2,254 |
| No garbage collection | 18 | 2,959 and growing |
| Forced collection at 50% garbage instead of 30% | 26 | 2,757 |
| No forced collection | 22 | 2,789 |
| Universal compaction (before the write-back buffer, against 37 and 2,398) | 22 | 2,887 |
| Pages in the SST files | 25 | 2,451 |
| Memtables and levels a 16th of their size, to stand for 5 GB: blob files | 110 | 2,459 |
| The same with pages in the SST files | 91 | 2,702 |
| The same with blob files, a level base of 8 MiB and a cutoff of 10% | 99 | 2,950 |

Nearly every saving of CPU costs disk. The exception is pages in SST files at this size. The cause is the checksum: the
RocksDB library from Maven Central contains no `crc32` instruction, so each blob pays a software CRC of about 2 µs when it
is written, read or moved, whereas SST blocks use XXH3. Blob files stayed, because a leveled tree rewrites pages more
often as a partition grows to 32 GiB. That size was not measured. A library built with SSE 4.2 would save about 20 µs for
an edit in the cluster (from its profile).

## Collecting only when there is garbage

RocksDB moves the oldest blobs in every compaction, even if none is garbage. `BlobCollector` sets the cutoff to 0 while
less than 15% is. With a flush every 20,000 edits, or every 5,000 and memtables of an eighth:

| | MB written by the load | Bytes written for an edit | Size |
|---|---|---|---|
| Always, 4 files in level 0 | 1,090 | 10,607 | 2,586 |
| Always, 2 files | 1,298 | 11,248 | 2,441 |
| **Above 15%, 2 files** | 973 | 11,361 | 2,501 |
| An eighth: always, 4 files | 2,540 | 22,882 | 2,253 |
| An eighth: above 15%, 2 files | 1,558 | 22,667 | 2,295 |

It was expected to help in steady state too, and does not. It helps imports, and more so as the table grows.

## Bursts

All replicas of a log node flush at the same checkpoint of the write-ahead log. Three nodes and the load generator on one
8-core VM, 2 million chunks, 2,500 edits/s, which leaves about 15% of the CPU idle. One run each, and the builds differ in
more than the limit:

| Limit on flush and compaction | Slow or failed searches in the worst 10 s around a checkpoint |
|---|---|
| None | 2,260, and 591 edits |
| Self-tuned, from 64 MiB/s for a node | 338, and no edit. Another 2,498 fell in the first 10 s, while the CPU was saturated |
| **Self-tuned, from 128 MiB/s**, on a build that needed 20% less CPU | 43, and no edit |

The limit falls to its minimum whenever it goes unused, and then grows by 5% every 0.4 s. The higher minimum was chosen
because it covers the flushes of a node that holds a third of the peak (about 120 MB/s, estimated). The limit was not
tested at that rate. The last two runs ended with 4,433 and 4,321 bytes for a chunk, so the disk target is missed at this
size. The write-ahead log's share would be about 110 bytes instead of 450 at 8 million chunks (extrapolated).
