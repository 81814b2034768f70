# Pages outside RocksDB

## Problem

At size `medium` and 20,000 edits/s, RocksDB's blob files took about 160 of 1,100 µs for an edit: 20 to copy pages into
memtables, 30 to flush them, 59 to relocate them in compactions, and 50 to read the hits' pages. Of that, 39 µs were a software
CRC, because the published library has no `crc32` instruction, and 24 were `malloc`. Pages also filled the memtables, so the
small tables were flushed and compacted far more often than they needed. [storage-compaction](storage-compaction.md) had
already shown that every option which saves CPU costs disk.

## Options

| Design | Why not |
|---|---|
| Pages in the SST files | A third less background work at 1 million chunks, and more as a partition grows |
| A value log whose collector rewrites the row of each moved page | A lookup for each record, and a row write of about 8 µs for each move. The collector would race with the replica's loop. Not built |
| Garbage counters that each write updates | A read before each write, and state to rebuild after a crash, a range deletion or a split. Not built |
| **Stable addresses, with mark and sweep** | Chosen. It scans all rows once for every 12 to 16% that were rewritten |

RocksDB flushes by itself, so an fsync in our own `flush` would not be enough: a row could become durable before its page.
The fsync runs in RocksDB's `OnTableFileCreationStarted` callback, which `BuildTable` calls on the flush thread after the
memtables were chosen.

## Results

Size `small`, 18,000 edits/s, 45 s after a warm-up of 45 s, on an idle 32-core machine, alternating.

| | Server µs for an edit | Ack p99 in ms | Disk bytes for a chunk |
|---|---|---|---|
| RocksDB's blob files (`8add6c8`) | 759; 733; 783 | 95; 83; 109 | 4,823; 5,147; 5,177 |
| Our own (`2bc9751`) | 662; 673; 663 | 88; 153; 148 | 4,835; 4,799; 4,814 |
| `2bc9751` again, on another machine | 691; 633; 643 | 116; 98; 118 | 4,773; 4,884; 4,819 |
| Flat write-back buffer, drained in the background (`6e0bcf7`) | 655; 652; 735 | 85; 107; 106 | 4,536; 4,646; 4,678 |

- The blob files save 10 to 13%.
- Acks got slower. We suspected that the collections of all six partitions, which began at the same checkpoint, delayed
  the fsyncs of the write-ahead log, and limited them to two for a node. That was not measured by itself.
- We expected 30 µs from the flat buffer, its radix sort and its single native call. No gain shows. It stays because a buffer
  without pages holds many more rows, and draining it would block a replica's loop for tens of milliseconds. The same
  commit halved the least interval between collections, which probably explains the disk.
- A collection copies about 2.5 bytes for each byte written (estimated from the disk's throughput). That is the price of
  keeping garbage near a fifth of the pages.

## The disk was the next limit

With less CPU for an edit, size `medium` still failed at 25,000 edits/s, and we first blamed the CPU. On an idle machine the nodes
used only 14 of 32 cores, a fifth of the time was I/O wait, and the disk stood at 600 to 850 MB/s: about 42 KB for an edit. On our
virtual disk, one `dd` with `oflag=dsync` wrote a new file at 246 MB/s and overwrote it at 2.4 GB/s.

| Build | Budget of a node's collections; most garbage | Offered edits/s | Result | Disk bytes for a chunk |
|---|---|---|---|---|
| `352c085` | none; 15% | 25,000 for 75 s | 31% errors; the overload also started a split | 4,440 |
| `00993c6` | 96 MiB/s; 50% | 25,000, twice | 17,178 and 18,123 acked; 31% and 28% errors | 4,154; 4,092 |
| `00993c6` | the same | 20,000, on a contended host | 15,181 acked; 24% errors | 4,175 |
| Before `11627d8` | 24 MiB/s; 120% | 25,000 for 60 s | No error. Search p99 238 ms, and 338 in the large workspace | 5,065 |
| `11627d8`, which also compacts half as often | the same | 25,000, stopped after 60 s | 13% of the searches slow or failed, with 7% steal time | |
| `4086c40`, which takes the index's write lock less often | the same | 20,000, then 25,000 | Passing; then 1.1% errors in stalls of up to 3 s | 5,224; 5,578 |

The runs of `00993c6` were on another machine than the rest. In the fourth row, the write-ahead logs and appended pages were 49% of
the bytes written, compactions 29%, collections 14% and flushes 8%. So at this rate on one disk, the peak is bought with disk space.
[Deltas](text-deltas.md) then removed the limit, so reusing the files of collected pages was not built.

## Power loss

The simulator replaces the blob files and `kill -9` keeps the page cache, so no whole-cluster test had depended on their fsyncs.
One run at `832b78f` with `be2ac4e` did, on three machines of 2 cores; [the manual](runs/0.1.0-separate-machines.md#durability) has the
command. The scenario requested 29 splits and 28 compactions, which run collections, and the log grew from 2 partitions to 7.
The nodes restarted 6 s after each power loss.

| Power loss | Packed files on a machine | Appended files that became shorter | MB lost from them |
|---|---|---|---|
| One machine | 12 | 12 | 6.8 |
| All | 15; 16; 15 | 13; 13; 11 | 6.3; 7.1; 6.2 |
| Another machine | 19 | 13 | 4.3 |
| All | 21; 21; 18 | 14; 14; 12 | 5.8; 7.8; 6.6 |
| All | 22; 23; 20 | 15; 18; 14 | 7.3; 6.8; 8.5 |

Sizes were sampled about twice a second, so the losses are lower bounds.

- There was no violation in 370,856 operations, and `verify` found no difference in 11,153 documents. The leaders proposed at least
  53,077 deltas. The counters of corruptions, disk failures and rebuilds stayed at 0, and no node logged an error.
- Only the last power loss interrupted the writing of a packed file, on one machine.
- The machines were saturated: 16% of the writes got 429.
- The run cannot detect a missing fsync of a directory, because on these machines any fsync makes all creations and renames durable.
  They also never tear a 4 KiB block.

## Less garbage, for the disk target

On 16 machines, ten minutes of edits took the log to 1,700 bytes a chunk and the text store to 990, and the cluster above its
target. After an import all replicas reach their peak together. One log replica of 1 million chunks, 305 MB of blobs at the start,
one run each:

| Garbage left; interval | Edits | Peak of the blob files | Copied for an edit |
|---|---|---|---|
| 15%; 12% | 284,000 | 420 MB | 0.8 KB |
| 8%; 5% (chosen) | 223,000 | 354 MB | 2.2 KB |

The second run had fewer edits, because its machine was overloaded, so the gain is somewhat overstated. Over five copies the
price is about 7 KB written and read for an edit. Disk size decides the machine count, and those bytes do not yet. Runs with
10% and 6% applied too few edits to compare.
