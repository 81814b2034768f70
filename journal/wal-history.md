# Late followers read the write-ahead log

## Problem

The feed kept 10 s of parsed changes on the heap, and Raft 6% of the heap in entries. A follower behind either read rows instead: the source one or
two for each change, and a store replica its own previous row too. On nine machines that took [406 µs for an edit instead of 20](where-the-time-goes.md), so overload fed itself.
A replica also stayed behind its barrier until it had caught up completely, because each batch of rows raises it. The parsed changes and Raft's entries were about a third of what survived a young collection.

## Options

| Option | Verdict |
|---|---|
| Read the rows in batches | Not built. The keys are random, and `RocksDB.get` has no cheaper batch |
| A longer tail outside the heap | Not built. A minute at the peak's 8,300 changes/s for a node takes about 650 MB |
| A second file of changes | Not built. It writes every byte again |
| **An index into the write-ahead log** | Chosen. Nothing more is written, and a read is one batch of direct reads |

## Design

- The WAL gives each entry a location. A reclaimed segment stays readable while a log pins it, within 2 GiB and a quarter of the spare disk. No start reads it.
- Raft spills the commands that it used to discard. A paused follower gets them in appends. A restarted one applies and frees them while it copies the log, because its heap could not hold them.
- The feed keeps half a second of unparsed commands. The fetches of one poll share their decoding, and a follower without a store replica decodes nothing.
- Each command carries the version that the slowest store replica reported 45 s ago, since a crash returns a replica to its last flush. So a busy node always has 45 to 55 s of WAL more on its disk:
  110 MB instead of at most 60 in spare files, at the end of a load of 600,000 chunks.
- A catch-up is not throttled below 70% CPU. Above it, only the backlog is charged, as before.
- If a replica trails by 20 s and does not gain, puts that add chunks get 429. That ends if it applies under half of the offered writes, or one bad disk would stop a partition.

## Measurements

Three nodes of 1,214 MiB on ten shared cores, 1.5 million chunks, the production profile at 2,000 edits/s without erasure. One node was stopped for 30 s, and the load went on for 40 s after that.
The cores were saturated meanwhile. One run each, and the later build has other changes too.

| On the resumed node | `96bf524d` | `b5188ee9` |
|---|---|---|
| Until no replica lags by over 7 s | Over 45 s, when 14 replicas were still late | 29 s |
| State copied by its log replicas | 97 MB, unfinished | 0 |
| Previous rows read by its stores | 96,000 | 24 |

Reading the WAL took 5 µs for an edit of the whole run, and building the late batches 13 with that. Both runs refused searches and writes while they were overloaded, and the bound on a replica's lag refused 250 puts.
The effect on the collector was not measured by itself.

On a small cluster with `raft.max_retained_bytes=1MiB`, a node was killed for 30 s under 650 edits/s. It then copied no state, its stores read no previous row, and `verify` found no difference.

## What went wrong

- **The first two real runs gained nothing,** although the simulation passed. An erasure pass was running, and it erases the WAL again after each replica that it finishes. A late replica prolongs the pass, which then deletes what that replica needs.
  The erasure of the WAL now waits while a store replica is late, for 90 s or a 24th of `erasure.max_delay` at most.
- MicroRaft offers its snapshot unless it also has the entry before the next one, which an idle log has freed. The log now remembers that entry's term.

## What still reads rows

A follower that is behind an erasure, the disk bound, 5 minutes, or a restart of every source. A text replica or an embedding owner that follows a copy and is over 10 s behind, because it needs whole texts.

## Fewer entries on a busy node

On nine machines at 14,000 edits/s, an entry had 6 operations and a node synced 260 times a second, although the gateways send 25 rounds. Workers spread a round's requests over its whole length, and each few made an entry.
The interval between entries now grows with `BatchScale`, from 5 to 20 ms, and the WAL waits twice as long.

On three nodes, the WAL's thread then took 51 µs for an edit instead of 81, and all stacks through `consensus` 207 instead of 288, with 28.7 KB instead of 32.5. **That is not the gain of this change by itself:**
the later run had 1,600 edits/s instead of 2,000, busier cores, and the other changes of the same days. An entry still had 6.5 operations. On nine machines, leaders at 55% CPU still made entries of 5.
Lower thresholds in `BatchScale` would enlarge those, for slower acks. An attempt to measure that failed, because other processes kept the cores above every threshold.
