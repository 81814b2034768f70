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
