# Splitting and placing shards by load

## Problem

On separate machines the cluster needed an operator ([cluster-bottlenecks.md](cluster-bottlenecks.md)). Splits counted a
7 ms search like a 60 µs change, and placement counted an empty shard like a full one. The shards of one workspace shared
machines while others idled. A growing shard was halved only at 4 million chunks, and then its copy could not catch up.
Isolating a hot workspace copied its shards twice meanwhile. [The planner's package comment](../server/control/src/main/java/com/worthwise/control/planner/package-info.java) has the new rules.

## Options

| Option | Outcome |
|---|---|
| Split several ways in one copy | Chosen. The log and the stores already accepted any number of targets |
| A cut that keeps the source's replicas and shrinks their range | Not built. Every fencing check assumes that a replica's range is fixed. Isolation is deferred instead, and both cuts share one copy |
| Place by measured time alone | Not enough: after a load there is no search time yet, so the moves would come at peak traffic. The shards of one workspace are spread first |
| CPU time instead of wall time | Not built: it needs a system call for each task, and misses a loop that waits for its disk. Wall time needed the guards below |
| Split by the latency of a scan | Not built. `shard.max_chunks` bounds it, and exact searches would trigger it |

## The model

`PlannerLoadTest` runs the real planner with default settings against modelled costs. It assumes that a replica copies
30,000 chunks/s, and a store of a node 80,000. It has no CPU contention, embedding backlog or compaction. **These figures
are not measurements.** Each row disables one rule; chunks are in millions.

| | 105 million on 24 nodes in 240 s: largest shard | Vectors copied | Copies started at the peak | One workspace of 60 million on 12 nodes, 100,000 a second: largest shard | Vectors copied | Moves |
|---|---|---|---|---|---|---|
| All rules | 2.2 | 1.9 | 0 | 3.8 | 95 | 17 |
| Two parts only | 17.7 | 41 | 40 | 60.4 | 121 | 6 |
| No early split | 6.0 | 3.1 | 0 | 7.2 | 35 | 9 |
| No spreading of siblings | 2.2 | 1.8 | 0 | 3.7 | 100 | 28 |
| Parts do not avoid the log's nodes | 2.2 | 1.8 | 0 | 3.8 | 95 | 14 |
| Isolation is not deferred | 2.2 | 7.0 | 0 | 3.8 | 97 | 34 |

The number of parts decides the outcome, because a half that grows faster than it is copied never cuts over. The other
rules gain little in these two shapes. Avoiding the log's nodes lowers the fullest disk from 19.3 to 18.9 GB. The vectors
copied at 60 million depend on whether the last shards end just below the limit: with all rules, 97, 95 and 34 million
at 50,000, 100,000 and 150,000 chunks/s.

The planner's tests found these mistakes in the first version:

- Growth was averaged over 20 s, so a split 10 s into an import made 4 parts instead of 8. With a load in 150 s, the parts
  outgrew their copies and the shard reached 17.6 million chunks. The part count now uses the shorter average.
- With a load in 420 s, parts for 5 minutes of growth split again near its end: 41 million vectors were copied, and 8 copies
  started at the peak. With 10 minutes for the first split, and a tolerance of 18% instead of 15%, it was 1.5 million and none.
- Swaps of log replicas never ended in 11 of 60 random histories, because a move could end by removing the voter that it
  had added. The newest voter now stays, and 1,500 histories converge.

## Real clusters

All on 12 pinned cores of a shared machine, which the nodes and the generator saturated. One run each, before the fixes
in the last column. These runs were not repeated; the fixes are checked in the planner's tests only, and those for the end
of an import by no test.

| Run | Observed | Fix |
|---|---|---|
| 4 nodes, 3 million chunks, 80% in one workspace, 256 dimensions | The three stores split four ways within 20 s of the start. The vector parts had 205,000 to 220,000 chunks | |
| | 11 s after its cut-over, each part was over 70% busy and split again. The mean rate stayed at 33,000 to 37,000 chunks/s: the time was spent waiting for a core | An import splits by load only until each node has two of its loops |
| | Isolation started as the import ended, when growth had fallen and the write rate had not | The slower average of growth defers it |
| 3 nodes, `medium`, 256 dimensions | No copy for 85 s of the load or at 5,000 edits/s. At the end of the load, the largest vector shard was split at 83% | The same average marks an import |
| 3 nodes, 20,000 edits/s offered to one workspace of 300,000 chunks | The shards were halved for balance. Isolation began 1 s after that cut-over and took 22 s. A vector shard was then split three ways by load, in 7 s. 24% of the requests were not sent, because the generator was overloaded | Isolation waits until new replicas are measured |
| | 10 small moves for data | Bytes alone, which vary with compaction, start no exchange |

## `resize`

`scenario resize --scale 1 --write-rate N`: 2.4 million chunks, from 3 nodes with every role to 6 and back, with
`storage.memory=1GiB`, on 12 pinned cores of a shared machine. The deviation is that of the worst node in any of the four
stores. Replica counts were equal, no answer was wrong, and `verify` found no difference in any run.

| Writes/s requested | Doubling | Bytes off the mean | Draining | Bytes off the mean | Refused or failed writes | Search p99 | Verdict |
|---|---|---|---|---|---|---|---|
| 3,000 | 118 s | 15% | 39 s | 9% | 16,145 (about 5%) | 3,753 ms | failed |
| 2,000 | 99 s | 19% | 28 s | 3% | 8,383 (about 4%) | 2,645 ms | failed |
| 1,000 | 86 s | 16% | 29 s | 6% | 0 | 969 ms | passed, at `adb0735` |

In the first two runs, the generator sent only about 2,100 and 1,500 writes/s. In the last, 101 of 37,767 searches were
refused, failed or partial, which the scenario does not limit.

The code changed between the runs. The first moved replicas off nodes that were already at the mean, while the fullest
were busy copying, and then moved others back. Such moves now wait. Its gateways also had a bug that kept refusing
requests after an overload.

The last run passed because its rate was lower, not because of a fix. The cores were saturated during the doubling even
then: of the nodes' 9.6 cores, JIT compilation in six cold JVMs took 3.0, store reads 1.5, and copying and indexing about 1.1.
Copies have a fixed rate limit and do not slow down on a saturated machine.

More cores did not help. On all 32, one run each, again with no wrong answer and no difference in `verify`:

| Writes/s requested | Commit | Bytes off the mean: doubled, drained | Writes with 429, 504 | Search p99 | Verdict |
|---|---|---|---|---|---|
| 25,000, far more than the generator can send; `--pre-touch` | `00993c6` | 18%, 11% | 3,597, 638 | 3,089 ms | failed |
| 3,000 | `7ed2067` | 15%, 7% | 2,667, 141 | 2,271 ms | failed |
| 1,000 | `7ed2067` | 18%, 9% | 125, 0 | 2,026 ms | failed |

Yet the same doubling and draining under `bench`, at 8,000 edits/s, had no failed request and a search p99 of 80 ms. The cause of
the difference is not isolated. The scenario starts its traffic at the full rate, on nodes that have never served a search, at the
moment when three more JVMs start, whereas `bench` ramps up first. It also sends exact searches, whose scans took at least 0.85 cores
at 1,000 writes/s. The scenario was left as it is.

### The failures are a cold start

Two more runs at 1,000 writes/s, on 12 pinned cores of a shared machine with heaps of 3 GiB, read the gateways' counters every 2 s.
Both were stopped during the audit, so neither has a verdict.

| Build | Failed writes | Longest collection of a node | Search p99 |
|---|---|---|---|
| Unchanged index loads | 644 | 1,162 ms | 2,807 ms |
| Index loads on a quarter of the cores (`0e65c25`), and `--pre-touch` | 0 | under 200 ms | 2,113 ms |

In the first, the writes failed in the first 10 s of the traffic, before the first copy was prepared. The first searches missed every
cache, and about 20 threads of a node scanned or loaded indexes at once. Each node then had a collection of 0.4 to 1.2 s, which exceeds
the leader timeout, and the elections that followed coincided with the 504 and 429 responses. The second run has both changes, so
their separate gains are unknown. The cores were saturated during most of the doubling, and higher rates were not run again. By mistake,
another cluster shared the cores of the second run for its first 3 minutes, so its latency is not comparable.
