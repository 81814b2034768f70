# Erasure

## Problem

After `compact`, a deleted page's text was still in blob files and spare segments of the write-ahead log, document IDs were in
RocksDB manifests, and a drained node kept everything. `compact` visited the stores only, and reported success when it had skipped
a node. `ErasureTest` searches every file and every Zstandard frame in it. On the code of `b9ccd7d` it finds a deleted workspace's content after `compact`.

## Options

Only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| Who drives it | The controller visits key ranges, as for a verification | It cannot reach retired replicas, and nothing is erased while it is down |
| | **Each node, by a timer and by requests in heartbeats** | One mechanism for the deadline, `compact`, a return and a drain |
| Text that an edit removed from a base | The leader logs a new base | Every edited page passes through three write-ahead logs and the feed once a day, and needs a change without a new version, which the feed cannot express |
| | No deltas | 2.5 times the logged bytes for every edit ([measured](storage-page-text.md#logging-only-changed-chunks)) |
| | **Each replica overwrites the unused bytes with zeros** | No log entry and no message |
| Obsolete rows | A key for each document, destroyed on deletion | No rewrite, but an edit needs a new key for the whole text, and a read needs the key |
| | **Rewrite the files** | See the cost below |

## Cost

Three local nodes, 1.2 million chunks of 768 dimensions, after 150,000 reference edits. Bytes are from `/proc/PID/io`, in one run.

| Pass | Read | Written | Data before, after | Written for each byte kept |
|---|---|---|---|---|
| After the edits | 5.57 GB | 5.39 GB | 4.98 GB, 4.07 GB | 1.32 |
| Again, under one edit a second | 2.90 GB | 2.77 GB | 4.07 GB, 4.08 GB | 0.68 |

Extrapolated to 570 GB on a machine, a pass writes about 750 GB. With the default delay one starts every 17 hours on average: 1.06 TB a day, or 12 MB/s.
That is one drive write a day on the reference disk, and 8 KB for each edit if 16 machines ran at the peak all day. A benchmark of
minutes does not include it. The pass also does work that ordinary compaction would do, which was not subtracted. `erasure.max_delay=168h` costs a seventh.

We had guessed that a pass after few edits would be nearly free. The second row shows that it is not: a few obsolete values make the engine
rewrite much of a replica. Only a replica without any write is skipped.

## What the first design missed

- **Zeros can be read.** A put computes its delta from a row without ordering, so it can use a base chunk that a concurrent put dropped and a
  replica then erased. The feed could likewise pair an old delta with an erased base, and the vector store would embed zeros. Both now check.
  `DeltaFaultsSimulationTest` with a pass about every second had no violation in 12 seeds.
- **Shard boundaries were document keys**, so an ID stayed in every shard table for good. They now end with the hash. Boundaries that
  `b9ccd7d` chose remain, because a replica's range never changes.
- **The controller stored the examples of a verification**, with document keys.
- **Both sides of a log split hold the other's rows** in linked files. A compaction of one workspace therefore erases every log replica that has not
  been erased since it was opened.
- **A replica created during a compaction** can copy from one that is not erased yet, after its own node has finished. So each heartbeat confirms anew.
- **Repairs of the log** keep a damaged database, and can fetch an unerased base from a peer.
