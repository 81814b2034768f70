# Vectors in extents

With 200 bytes of memory for a chunk, reranks and scans through RocksDB cost 7.9 reads and 175 KB for an edit, against an estimated floor of
1.2 and 31. A rerank read a 16 KiB block for a code of 600 bytes, one after another, and the cache was on the heap.

## Layouts considered

A workspace gets four edits between two searches, so new vectors have to be clustered too. Only the last row was built.

| Layout | Reasoning |
|---|---|
| An append-only file with offsets in the rows | A cold search needs the rows and one read for each edit |
| Packed extents in blob files, new vectors in RocksDB | Every search still opens cursors on two tables, and three collectors rewrite each vector |
| Planes stored apart, without a full record | A rerank needs two or three reads unless the planes are cached |
| Tiered segments whose extents repeat each document's version and access, with a copy of two planes | No row is read. Cached sections are immutable, so edits take no lock and maintain no cache. The planes cost 196 bytes a vector in large extents |

Vectors were keyed by a slot, which only the previous row could tell. Keying them by chunk hash lets a change apply without a read.
The price is that a chunk that returns to its page can have two live vectors until a merge, so searches remove duplicates.

## The second plane

The full code's own second plane has its threshold at half of the largest coordinate, far from the best 2-bit quantizer. The stored one is
derived from planes two and three, with the threshold at a quarter. Reads and KB for one search (`SearchBenchmark`, one segment, margins 2.25 and 2):

| Cached | 4,504 chunks, `top_k` 10 | 50 | 32,000 chunks, `top_k` 10 | 50 |
|---|---|---|---|---|
| Nothing | 30, 587 | 76, 1,087 | 85, 3,499 | 201, 4,043 |
| Sign codes in an index, no second plane | 52, 133 | 185, 839 | 83, 94 | 283, 443 |
| Sign plane; the second is read if that pays | 26, 114 | 72, 614 | 67, 132 | 183, 676 |
| Both planes | 16, 22 | 70, 174 | 22, 20 | 92, 113 |

Recall was 0.984 to 0.987 in every cell. Margins of 2 and 1.5 standard errors saved 13 to 18% of the reads of the last row at 0.980 to 0.985.
Margins of 1.75 and 1 saved 24 to 31% at 0.969 to 0.979. The margins are 2.25 and 1.5.

## Cache and merge policy

`TrafficBenchmark DIRECTORY 600000 BYTES 6`: one replica that gets every search, means over 0.6 edits for each chunk. 134 bytes is what
nodes of 1,700 MiB have in the scale model. Extents had planes from 640 vectors.

| Cache bytes for a chunk | Change | Reads for an edit | KB read |
|---|---|---|---|
| 0 | | 6.2 | 154 |
| 67 | | 3.2 | 54 |
| 134 | | 2.2 | 36 |
| 268 | | 1.2 | 23 |
| 134 | Background loads without a margin | 2.2 | 42 |
| 134 | Background loads at four times the rate instead of twice (chosen) | 2.3 | 34 |
| 134 | No margin for replacing a section | 2.2 | 39 |

- Planes from 256 vectors instead of 640 traded 6 KB for 0.5 reads, which is no gain, and took 40 more bytes a vector.
- Merging ten segments instead of six wrote 1.7 KB instead of 2.3 between collections, with about the same reads. Eight are merged.
- Collecting at 28% dead vectors let a replica reach 940 bytes a chunk, and dead vectors also fill the cache. At 20% the mean is 777, and all
  writes of a replica come to 4.1 KB for an edit.
- On 16 machines all replicas approached that 20% together, and both copies took 1,730 bytes a chunk, which broke the disk target. A node now
  collects its worst replica at 7.5% of all its vectors, and planes start at 1,024 vectors. The benchmark's one replica then takes 712
  bytes a chunk and reads 1.8 times and 33 KB for an edit, but writes 8.2 KB. Several replicas take turns, and should write less.

## What went wrong

- A follower's pull often arrives just after the owner has stored the vector. Reading it by key loaded the document sections of every
  segment, although it was in the buffer: 3.8% of all CPU time on 16 machines. The buffer is now asked first.
- A new array for each read and each scored record was 23% of a node's allocation. Both are now reused.
- A workspace with an index does not use the second plane. At 1.3 million chunks its searches made about 250 reads each and saturated the
  disks of its two nodes. The indexes left 194 MB of cache on one of them, and both planes would need 263.
- The journal still passes each vector through a RocksDB memtable once, which makes vector replicas flush often. Avoiding that needs a
  file that every flush of the rows fsyncs first. Blob files do that, but their collector would copy the live journal rows. [It is a file now](vector-write-buffer.md).
