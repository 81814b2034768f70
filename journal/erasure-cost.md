# An erasure that keeps up

**Problem.** [On nine machines](where-the-time-goes.md) erasure took 194 to 527 µs for an edit, and four nodes missed `erasure.max_delay`. On three overloaded nodes, 80% of its Java time went to base texts:
every pass read, decompressed and compared each page with a delta, with one disk read for each, in all five copies. Two bugs can explain the missed deadlines:
[a slow pass started again](bugs/slow-erasure-starts-again.md), and [a long export held a snapshot](bugs/backup-snapshot-delays-erasure.md).

| Change | Reason |
|---|---|
| Skip the documents up to the version at which the replica's last scan began | Only a later change can leave unused text. The version is in memory, so it needs no format, and the first pass after a start examines everything |
| Look for orphans only in that first pass | Only an earlier release has left them. The search read a workspace's row for most index entries |
| Read texts in batches, and write the zeros in the thread's buffer | Unchanged blocks keep their frames |
| Force a compaction only of table files with a sequence number above 0 | Each table was written twice: once into the last level, and once more within it |

| Not done | Reason |
|---|---|
| Ask the version map instead of reading the row before a commit | It does not see a purge, so an erased base could outlive its deleted workspace |
| Skip a delta that uses every chunk of its base | Its row cannot tell a separator from a short removed chunk |
| A faster level of compression | Equal texts would no longer give equal pages |

## Measurements

Three nodes with 1.5 million chunks, at 900 edits/s for 190 s, with `--erasure-rate 20`, which is a pass every 92 s. One run each, on a machine with a load average of about 100.
The second build also has other changes of that day, and the changes were not measured one by one.

| | `96bf524d` | After |
|---|---|---|
| Completed passes of a node | 1, after a restart of the pass | 2 |
| Seconds for a pass | 119 to 130 for the restarted one | 88 to 106 for the first, then 38 to 41 |
| Base texts of the log and the text store, for an edit | 1,209 µs, 183 KB | 443 µs, 56 KB |
| Merges of all segments | 233 µs | 424 µs, for more passes |
| All Java threads | 1,580 µs, 289 KB | 1,029 µs, 110 KB |
| KB that compactions of the log's rows wrote | 10.0 | 5.2 |

A pass costs the same at any rate of edits but for the changed texts, so these figures for an edit are far above those at the peak. **The merges of segments are now the largest part.** They decode and encode every posting.
Of the base texts, compression is about a quarter.

## The share

Erasure and increments run on threads of their own, and do not wait for the [budget](background-budget.md). A pass that has outlasted its schedule, and would miss the deadline at its rate so far, erases four replicas at a time.
An increment is late once its reads have taken 20 s. Uploads do not count, so a bucket never delays a write.

While either is late, and the node's own load saturates it, the partitions that it leads refuse every second put. The condition on the load ends the refusals as soon as the work has idle cores, and prevents them when another
program or a slow disk is the cause. A node cannot refuse the puts of partitions that others lead, so this helps little if only one node of many is late.

Three nodes that were offered 3.3 times what they served, with `erasure.max_delay=120s`, completed nine passes in three minutes, and none was overdue in a sample. They never reached the refusal.

**On nine machines the deadline was still missed.** After an import and ageing at saturation and four minutes of downtime, two nodes were 145 s overdue with a delay of 1,294 s, and moves of text shards blocked their passes. [That is fixed](bugs/slow-copy-misses-erasure.md).
While the first passes after that restart ran, erasure took 543 µs for an edit at 11,000 edits/s. In five minutes at 33,000 edits/s, one node refused 2,651 puts for late work, and none was overdue at the end.
