# Increments from journals

**Problem.** [On nine machines](where-the-time-goes.md) the backup took 201 to 231 µs and 24 KB of allocation for an edit, and its lag grew for as long as the load lasted.
An increment read each changed row, its text and each new vector back, one at a time. The later it was, the less of that was cached. A failed increment also lost the list of new vectors, and the next one scanned the whole shard.

| Option | Verdict |
|---|---|
| Read the feed's changes in memory | Rejected. Ten seconds of a node's share of the peak are about 70 MB, on a heap of 512 MiB, and no outage would fit |
| Read the write-ahead log | Rejected. It mixes all groups, has no vectors, and is truncated within seconds |
| Upload continuously | Rejected. It needs a buffer of one object for each replica, and does not outlast an outage either |
| **Append the applied outcomes and the stored vectors to temporary files** | Chosen. It writes and reads 2.2 to 2.7 KB for an edit, without fsync. The blocks keep their format |
| Also batch the text reads of a full copy | Built and removed. A row does not bound the size of its text, so batches exceeded their limit. The gain was not measured |

A journal is only an optimization: after any failure, the next increment reads the replica as before. An erasure waits up to 30 s for the increments to take the journals' records, because discarding them would cost a scan of every vector shard in each pass.
An increment now has each version of a page that is more than a block apart, which raised the uploaded bytes by 1% (3.48 against 3.52 KB for an edit, bases included).

## Measurements

Single runs. The machine with three nodes was shared, at a load average of about 100.

| For an edit | Before | After |
|---|---|---|
| Nine machines: the release at 9,000 edits/s, and the first commit at 12,000 to 14,000 | 160 µs | 55, 60 and 77 µs |
| Three nodes at 900 edits/s, with erasure | 199 µs, 27 KB | 115 µs, 18 KB |

The run with 60 µs had 20 in the S3 client, and 22 in scans of vector shards. The journals, their export and the rest took 18. On three nodes, 75 of the 115 µs were reads of replicas, for full copies or after a miss.

**A wrong guess** was that misses would be rare. The controller moves embedding owners when a load begins, and each move cost a scan, with a lag of the vectors of up to 64 s. The source now stays with a former owner for as long as its chain is at most
one round behind, and the lag counts from that round. A failure of the bucket also changed the source, and no longer does. These two changes were not measured on nine machines.

| On three nodes with SeaweedFS | Result |
|---|---|
| The server is stopped for 60 s at 500 edits/s | The lag fell from 69 s to 3 s within 5 s, without a miss |
| 6,000 edits/s are offered for 3 minutes, and 1,806 served | In samples every 10 to 30 s, the lag was at most 19 s, and 29 s for vectors. It was under 1 s 10 s after the load. Two of ten samples were `failing` |
| Release 0.2.0 takes over the first of these backups and continues it, and this build restores that | Both restores had a clean `verify` and embedded no chunk. The last export had the first one's 13,350 lines and the 7 added pages |

## What remains

A later run on nine machines, at 11,000 edits/s soon after a restart, had **173 µs**, of which 101 were reads of the log's rows for full copies or misses. The lag reached 125 s while that cluster was aged at saturation,
and was 77 s after five minutes at 33,000 edits/s, in which the nodes had 32 misses. The time until it was current again was not measured.

A restart, a new leader or a lagging former owner still costs one increment that reads the replica, which for vectors is a scan of the shard's documents. `BackupPaceSimulationTest.incrementsReadNoReplicaAfterAChangeOfTheLeader` shows that for a leader, and is expected to fail.
The lag itself has no test, because a read takes no time in the simulator. Journals at the followers would remove this cause, at three times their writes, and were not built. A full copy reads row by row.
Over HTTP, the S3 client signs each payload besides computing its MD5.
