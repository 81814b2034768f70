# The continuous backup

An export is one stream without a snapshot, vectors or keys. Erasure rewrites most files daily, so a backup of files would never be incremental.
The options below were compared by reasoning.

| Decision | Rejected option and reason |
|---|---|
| Increments are batches of the state copy, from one snapshot | Archiving the log keeps superseded writes, and ties the format to the commands |
| Numbered manifests, created with `If-None-Match`, carry the owner's timeline | A separate owner object cannot be checked atomically with the manifest's write |
| Objects of about 2 MiB | Multipart uploads leave parts behind, and S3 requires a new upload after a conditional conflict |
| A restore splits the empty partitions at the backup's boundaries, and loads through Raft | Creating the backup's partitions needs new controller states, and leaves a larger cluster idle. The cost is that several partitions read one chain |
| Stores start after the whole load | Inside a base, a later row can have older text, which the feed would omit |
| Vectors are loaded into a table ahead of their documents | Looking them up when chunks are pending is random access to the bucket. The cost is a second write of each vector |
| A list in memory names new vectors, with a scan by version after a restart | The change index names documents, so each edit would upload all vectors of its page |

The contract test found that SeaweedFS 4.18 returned an empty, complete listing when emptied directories preceded the first key. S3 keys therefore have one directory level.

Increments now come [from journals](backup-journals.md). Not built: a shared budget for background I/O. [witness.md](witness.md) has the take-over, and the filling of a lost partition.
Manifests hold the top references of every chain, which is estimated at megabytes with thousands of shards.

## Measurements

[The manual](../docs/backup.md#figures) has the results. The machine was shared, with a load average of 40 to 80 on 32 cores.

**CPU.** Three alternating pairs used 111, 113 and 102 s of CPU with the backup, and 113, 103 and 105 s without, so the difference is within the noise.
The share comes from a profile instead: 2.8 to 4.1%, or about 190 µs of 5,400 for an edit. Reading the changed rows is 36% of that, reading the new vectors back 30%, and the S3 client 19%.
An edit costs far less at a high rate, and those reads may not, so the share at the peak is unknown. Keeping the new vectors in the journal, instead of their keys, would save the second item. It was not built, because erasure would have to clear it.

**Restore.** A profile of three nodes and 500,000 chunks, before the text store had term runs, has 181 s of CPU:

| Part | s |
|---|---|
| Compilation in three new JVMs, and their starts | 66 |
| The log reads each change for each store replica | 18 |
| The stores apply them, of which looking up the loaded vectors is 6 | 13 |
| RocksDB's flushes and compactions | 12 |
| Network threads | 12 |
| Raft, including the applied rows | 7 |
| The S3 client | 5 |

No part dominates. A restore does what an import does, but for parsing, chunking and embedding, and the fake embedder is almost free. On the same cores it is therefore only about twice as fast.
The export is one stream, so the ratio should rise with the cluster's cores, which was not measured. A larger gain needs the stores' files in the backup, which erasure rules out as increments.

Partitions that share a chain each replicated all of it. The leader now selects its own rows first. That gained nothing measurable (six nodes: 266 s of CPU before and 272 s after, one run each).
It stays, because the replicated bytes otherwise grow with the ratio of the partition counts.

## A base under heavy load

Nine machines with 31.5 million chunks, 21,000 edits/s and `backup.retention=2m` wrote bases all the time. The lag grew to 580 s, and the state stayed `failing` after a transfer of leadership. These fixes ran in the simulator, not at that size:

| Cause, by reading | Fix |
|---|---|
| The first increment after a base covered minutes of changes, and the old chain got none meanwhile | The base's job appends those itself, until a pass takes one interval. Separate jobs would queue behind other bases and never get short. Vectors scan for this, because the old chain needs the journal |
| Four increments and two bases shared two threads, which wait for the disk | A thread for each core. An export still reads one row at a time |
| A failed base showed until the next one had ended | A change of leader is no failure, and a single failed base beside a working chain is only retried |

## Drills

`benchmarks/backup-drill DIRECTORY STEP…` measured these on four cores of a busy AMD EPYC machine, with nodes of 1 GiB, the fake embedder and SeaweedFS 4.18.

| Steps | Chunks | Result |
|---|---|---|
| `load disaster`: three nodes destroyed under load, after faults and splits; a take-over by four | 300,000 | 57 s, including the 15 s wait for the former cluster. The writes of the last 5 s were lost, `verify` was clean, and 4 chunks were embedded again |
| `workspace` | 300,000 | 2.3 s for 7 pages, whose later writes then applied again; 7.2 s for 5,565 pages |
| `cpu` at 500 edits/s, profiled | 300,000 | The backup takes 2.8, 3.7 and 4.1% of the nodes' CPU, without compilation |
| `restore=3`, `import=3` | 400,000 | A restore takes 42, 43 and 44 s. An export takes 25 s, and its import 76, 79 and 81 s. That is 2.4 times as fast; **the target is 5** |
| `restore=3` on two cores, `restore=6` on four | 400,000 | 102 s and 69 s |

The following runs had nodes of 1.5 GiB, and a load average of 70 to 400 on 32 cores. They are too few and too disturbed to count as alternating pairs.

| Steps | Chunks | Result |
|---|---|---|
| `restore=3` | 1.5 million | 132 s and 427 s of node CPU; 104 s and 403 s; 209 s and 504 s under a profiler, beside other work |
| `restore=6`, on the same four cores | 1.5 million | 116 s and 510 s |
| `export` | 1.5 million | 81 and 65 s |
| `import=3` | 1.5 million | 316 s and 421 s of node CPU, while the disk stalled. `load` had taken 202 s for the same pages |
| The benchmark at 1,000 edits/s, profiled three times for 12 s | 200,000 | Stacks of the backup and the S3 client took 4.1, 5.1 and 3.6% of the nodes' CPU without compilation. No base ran. The cores were saturated, so many searches were slow or failed |

A restore takes as much node CPU as an import. Its profile is still flat: compilation 20%, the stores applying changes 16% (of which finding the loaded vectors 5%), the log reading them 10%,
writing and merging segments 10%, RocksDB's threads 7%, and Raft 3%. No local change reaches the target, which needs the stores' files in the backup, or more cores than the export's one stream can use.
