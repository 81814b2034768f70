# Changing the model while the cluster serves

**Problem.** A new model needed a second cluster and an offline copy.

## Where the new vectors live

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Two vectors for each chunk in one replica | Extents, pending rows, pulls and indexes would all get a second key, and every edit would pay for it |
| The target of an ordinary transition | A shard has one transition at a time, so a backfill of hours would block its repairs and splits. The shards of a workspace would also switch at different times |
| Flagged shards in the same list | Every reader of the shard table would have to skip them, and one omission mixes models |
| **A second list, `backfill_shards`** | Searches, backpressure and the backup cannot see it. Repairs, erasure and transitions use `ShardTables.listAllShards` |

The operation stores only its request. As in [the planner](stateless-planner.md), each round derives its step from the shard tables. So a cancellation is the same operation in
the other direction, and a restore uses it to give empty partitions their embedders. Keeping the old sets until the end would make a cancellation instant, at twice the disk and twice the embedding of edits.

## Yielding to edits

In `backfillYieldsToEdits` both models share a server of 200 inputs a second. The figure is the highest lag of a serving replica, which is that of a page that is edited continuously.

| Backfill | Lag in ms |
|---|---|
| No gate | 6,095 |
| A window that shrinks after a lag of 3.5 s | 6,338. The signal comes too late: an edit cancels the chunk that is in flight, and its successor waits for another coalescing interval |
| It also shrinks when its own tasks queue | 6,386. Three nodes with one batch each still kept 0.5 s of queue, and the baseline followed that |
| It also pauses at one batch, with a slower baseline and 150 ms of allowed delay | 4,752 |

The window never reaches zero, because a failed previous embedder is a reason for the change, and its lag ends only with the switch.

## Runs

`scenario reembed --scale 1 --dimensions 64 --paragraph-bytes 200`: 2.01 million chunks from 64 to 128 dimensions, on three nodes of 2,500 MiB that shared six cores with the generator.
Other work kept the machine's load average between 60 and 130 on 32 cores. Each run had a shard split, a partition split, two kills and a pause.
No search mixed models or missed a page, `verify` was clean, and only current replicas remained on the disks.

| Checked writes/s | The controller makes backfills yield | Duration | Searchable, p99 | Writes with 429 before the change | During it |
|---|---|---|---|---|---|
| 100 | no | 312 s | 4.7 s | 0 | 10, after the first restart. **Failed** |
| 100 | yes | 313 s | 2.6 s | 279 | 49: 25 from a gateway that had just restarted, and the rest at the start. **Failed** |
| 25 | yes | 293 s | 2.5 s | 0 | 0 |

The second run refused writes without any backfill, so it shows neither that the backfill causes refusals nor that it does not. An earlier run, which began the change right after
the import, refused 47 writes in its first 30 s and was stopped.

With the [coalescer's fix](one-busy-workspace.md#measured-again), eight cores of its own and two benchmarks on the other cores and the same disk, the rate of 100 had **no 429 before or during the change**. It took 257 s, edits were searchable after 2.1 s at p99, and `verify` was clean.
That one run had `--duration 60s`. Its last line, with the violation count, was cut off.

`RealReembeddingTest` changes 831 short pages from the fake embedder to all-MiniLM-L6-v2 in 27 s. Every score of 122 searches meanwhile was within 0.01 of the model that its response named,
and the model-labelled questions with their page in the first 10 hits went from 4 to 22 of 30. With whole pages, the first scores after the switch were up to 0.11 off.
The likely cause is that chunks above the model's 128 tokens are embedded in parts, which the expected scores ignored.

On `b6025ec2`, `scenario reembed --scale 1 --dimensions 64 --paragraph-bytes 200 --duration 60s --set node.memory=2500MiB` passed at 100 writes/s, beside five other clusters on 32 cores.
It changed 2.0 million chunks in 209 s, through a split, two kills and a pause. No write got 429, edits were searchable after 2.9 s at p99, `verify` was clean, and 295,024 operations had no violation.

## What remains

- A large workspace has two indexes until its switch. The new one can evict the residual plane of a serving one, but [no longer its lists](bugs/reembedding-evicts-a-serving-index.md). Nothing checks that memory at the start.
- `verify` does not read backfill shards before their switch.
- A change that the old replicas had embedded in the last second before a switch can be missing briefly afterwards. The response's freshness says so.
