# A damaged WAL entry silently cut the log

**Found by** an independent tester of the log (a model). [deletion-audit.md](../deletion-audit.md) had listed the gaps as not covered.

## How it showed

With one follower paused, one bit of one entry was flipped on both disks that had it. After a restart, 20 of 20 later
acknowledged writes were gone, a deleted page was back, and versions were issued again. Nothing was logged.

## Cause

1. An invalid frame in the last segment always counted as a torn write.
2. The intact entries after it were dropped unless one copy from the best peer filled the gap. No replica told the others that its log had
   been longer, so the group continued from the longest remainder.
3. Those entries were kept only in memory, after their files had been deleted. A second crash lost them.
4. The salt of the checksums was only in the segment's header, so a damaged header lost the segment.
5. Salvaged entries of other groups were appended only after their replicas had reported, and never across a change of term.

## Fix

The package comment of `consensus.wal` describes the design. A manifest beside the segments says how far each log durably reached. Salvaged
records are stored before the WAL is cut. Each record carries its predecessor's term. Replicas report what they lost, and the group
waits unless the entry returns or provably never committed. A forced recovery keeps the commands after the gap. Reading the WAL
again for a corrupt database had the same silent cut, and now salvages the entries on the heap.

Rejected:

- "A valid frame after the invalid one means damage." A power loss can persist the blocks of one write in any order, so a
  single node would wait for an operator after an ordinary power loss. It also misses a damaged last entry.
- A marker after each write in the segment itself. One bad block takes the entry and its marker.
- Syncing the manifest with each write, which doubles the fsyncs. Instead, the first record of each write says that all
  earlier ones were durable.
- Skipping the entry automatically. Nobody knows which pages it deleted or restricted.

## Tests

`WalDamageTest`, and `WriteAheadLogTest.keepsTheRecordsAfterAMissingSegmentWhenTheRepairCrashesAtAnyOperation`.

On real processes the tester's script now ends in a timeout, because it waits for a put that the partition refuses until an operator acts. A model ran a copy with that step, once.
Reads and the put got 503, and a response named the entry and the command. After `recover --partition 2 --accept-data-loss`, all 20 later writes were there, the deleted page stayed
deleted, and no version was issued again. **The write in the damaged entry was lost**, since no disk had it.

## Cost

- One buffered write of 44 bytes plus 20 for each group after each fsync, and one more fsync a second. Not timed.
- A partition with such an entry answers 503 until an operator accepts the loss. On a single node, one damaged entry is enough.
- The WAL's format is version 3.
- Damage to the last write before a power loss stayed undetectable, until [the manifest was synced with each write](damaged-last-write-looks-torn.md) after all.
