# Release 0.1.0: performance on separate machines

| Target | Result |
|---|---|
| 25,000 edits/s and 6,000 searches/s on 100 million chunks | **Missed by one rule** on 38 machines: search p99 in the largest workspace is 211 ms, against 200 |
| The same with one machine down | **Missed**: search p99 297 ms and 0.055% errors. The highest passing run is 20,000 edits/s, at an earlier commit |
| 80% of linear throughput over 8 times the machines | **Missed**: below 63% |
| 30 million workspaces | Met: latency is flat, and memory follows the configured caches |
| Degraded time of a log machine: 1 s for searches, and 2 s for writes | Met for writes. **Missed** for searches: 0.6 to 1.2 s at once, and up to 3.1 s in all |
| Degraded time of a store machine: 0 s | Met for text and metadata. **Missed** for a vector machine with a replica of the largest workspace: 7 to over 24 s |
| Power loss loses no acknowledged write | Met, on one machine and on all at once |
| `hot-split` at 60 million chunks, with a machine destroyed | **Not passed**: no write failed, but search p99 during splits is 1,286 ms, and the final audit did not finish |

No finished run on this page had a wrong answer. [The journal](../cluster-bottlenecks.md) has the causes and the other runs.

## Method

The machines are virtual: AMD EPYC cores with AVX-512, 4 GiB for each core, 24 GiB of free disk, and an fsync below 1 ms.
Their network is tunnelled, with a round trip of 2 to 3 ms, and the tunnel takes up to 1.5 cores of a busy machine.
Single machines at times lost over 40% of their CPU to the host (steal time), and their speeds can differ by a factor of two.
Each figure is from one run.

Except for the last power-loss run, all runs precede [deltas](../../server/protocol/src/main/java/com/worthwise/protocol/text/package-info.java), the throttled catch-up and the current
[collection budget](../../server/storage/src/main/java/com/worthwise/storage/blob/package-info.java), which uses more disk on a busy node.

Each machine runs one `worthwise node` without TLS, and with default settings unless stated. The runs at `45cc391`, `00993c6` and
`95e1b72` had `-Xms` equal to `-Xmx`, and `-XX:+AlwaysPreTouch`. A fake embedder runs beside each node. The generators have their
own machines, and run [`bench`](../../docs/benchmark.md#several-machines):

```sh
bin/worthwise bench --url $GATEWAYS --worker-index $I --worker-count 5 --state-file bench.state --size 102000000 --load-only
bin/worthwise bench --url $GATEWAYS --worker-index $I --worker-count 5 --state-file bench.state \
    --rate 25000 --warmup 100s --duration 5m --recall-samples 100 --start-time $START --output worker-$I.json
```

## 100 million chunks

The reference workload at 768 dimensions: 102 million chunks in 1,020,580 workspaces, the largest with 15%. No shard was split or
moved by an operator. The load ran at 293,000 chunks/s, and the first warm-up began 21 s after it.

| Role | Machines | Cores of each | Heap, of the memory |
|---|---|---|---|
| Log | 10 | 4 | 30% |
| Text and metadata | 7 | 5 | 20% |
| Vector | 16 | 6 | 45% |
| Gateway | 5 | 5 | 30% |

The last run below is from another cluster: 105 million chunks on 41 machines of 8 cores, where an operator split the largest
workspace and spread its replicas.

| 5 minutes at | 25,000 edits/s | 25,000, one log machine destroyed | 20,000, one log machine destroyed | Limit |
|---|---|---|---|---|
| Commit | `00993c6` | `00993c6` | `9d3d846`, `4939c7f` | |
| Verdict | not passing | not passing | **passing** | |
| Search p50, p99 (ms) | 57, 132 | 66, **297** | 52, 119 | p99 200 |
| Search p99 in the largest workspace | **211** | **426** | 162 | 200 |
| Search p99 in the worst other class | 102 | **697** (cold) | 99 | 200 |
| Write ack p50, p99 | 52, 129 | 64, **303** | 41, 74 | p99 250 |
| Ack to searchable p99 | 394 | 540 | 392 | 5,000 |
| Recall in the worst class | 0.964 | 0.967 | 0.974 | 0.95 |
| Errors | 0 | **0.055%** | 0.0003% | 0.01% |
| Violations | 0 | 0 | 0 | 0 |
| Server cores: vector, log, text and metadata, gateway | 29.0, 11.3, 8.3, 5.0 | 30.4, 12.7, 8.9, 5.3 | 43.5, 13.2, 9.8, 6.2 | |
| Disk bytes for each chunk | 3,639 | 3,810 | 3,679 | |

The largest workspace takes about 19 of the 54 server cores, judging by the vector machines that hold none of it.

In the second run the log machine was destroyed 27 s before the measurement. Within 4 minutes, and without an operator, the other
nine held all of its replicas. Two other things hurt that run: a vector machine of the largest workspace lost up to 2.6 of its
6 cores to the host, and four of the five generators had only about 3 s of warm-up.

## Machine faults

The remaining 37 machines at `00993c6` and 25,000 edits/s. A pause or partition lasts 8 s, and a node restarts 6 s after its
power loss, which here kept its unsynced writes. The faults followed each other in this order, so later ones include the recovery
from earlier ones. Each of the three vector machines held a replica of the largest workspace.

| Machine | Fault | [Degraded](../../docs/benchmark.md#figures) searches in the first 5 s | Until the next fault, or the end | Degraded writes |
|---|---|---|---|---|
| Log | Paused | 1.0 s | 1.5 s of 15 | 0.2 s |
| Log | Cut off | 2.4 | 3.1 of 15 | 0.3 |
| Log | Power loss | 0.7 | 1.8 of 18 | 0.2 |
| Vector | Paused | 1.1 | 7.0 of 21 | 0 |
| Vector | Cut off | 4.1 | 14.0 of 21 | 0 |
| Vector | Power loss | 4.3 | 24.3 of 25, and not recovered | 0 |

Without faults, searches were degraded for 3.5% of the time. The uninterrupted interval at each log fault was 0.8, 1.2 and 0.6 s.
In the long intervals of the vector faults about 6% of the searches were degraded: the largest workspace had a p99 of 1,570 ms over
the run, and the other classes at most 160 ms. Of about 720,000 searches, 3,673 were `partial`, one got 429 and none got 503.
At the log faults, 1,862 writes got 504.

The other roles were measured on the 41 machines, at 25,000 edits/s with `--large-traffic-share 0.02`. The figures are the seconds of
degraded searches and writes in the first 5 s.

| Machine | Paused | Cut off | Power loss |
|---|---|---|---|
| Text and metadata | 0, 0 | 0, 0 | 0, 0 |
| Gateway | 0.3, 0.2 | 0.2, 0.2 | 4.0, 0.4 |

A gateway's requests in flight are lost, because the generator never resends. After its power loss, searches were slow for 8.5 s
in all; the cause is not known.

### Durability

`scenario random-faults --url ... --external-faults --write-rate 1000 --duration 4m` ran on three machines with every
role, while power losses dropped their unsynced writes.

| Commit | Faults | Operations | Violations | Differences in `verify` |
|---|---|---|---|---|
| `e6fb68c` | One machine twice, all three at once twice | 382,041 | 0 | 0 |
| `01183f4` | One machine once, and all three in quick succession twice. One machine was lost after the first of those, and an empty one replaced it | 288,431 | 0 | 0 |
| `832b78f` with `be2ac4e` | One machine twice, all three at once three times | 370,856 | 0 | 0 |

Only the last run has the current [blob files](../../server/storage/src/main/java/com/worthwise/storage/blob/package-info.java) and [deltas](../../server/protocol/src/main/java/com/worthwise/protocol/text/package-info.java). It used machines
of 2 cores, `--write-rate 700 --duration 6m --dimensions 64`, `log.initial_partition_count=2`, `raft.wal_checkpoint_bytes=32MiB` and
`store.flush_interval=10s`. A third of its 155,979 acknowledged writes were deltas. Each power loss dropped 4 to 9 MB from a
machine's blob files, and no replica was found corrupt or rebuilt. The final audit compared the text of every page.

## Scaling

Machines of 4 cores with every role, at commit `45cc391`, with 333,000 chunks for each machine and no manual split. Each run lasts
only 40 s, after an unlisted run that warmed the cluster up, so none is a passing run; "within limits" means that every other rule holds.

![Search p99 by load for 3, 9 and 24 machines](cluster-scaling.svg)

| Machines | Highest rate within limits | For each machine | Of linear | Next rate tried | Bulk load, chunks/s |
|---|---|---|---|---|---|
| 3 | 4,800 | 1,600 | 100% | 6,000: search p99 301 ms | 31,800 |
| 9 | 9,000 | 1,000 | 63% | 11,700: 204 ms, and 226 in the largest workspace | 54,100 |
| 24 | none of those tried | below 1,000 | below 63% | 24,000: 366 ms | 146,000 |

At `9d3d846`, with a manual split, 24 machines were within limits at 15,600 edits/s and not at 19,200.

The limit is CPU on all machines alike. At 24,000 edits/s the mean machine spent 1.5 of its 4 cores in the kernel and had 0.9 idle.
More peers mean smaller messages, and each packet crosses the tunnel: a gateway's write batch held 4.0, 1.5 and 1.2 edits at the three
sizes. From 38,400 edits/s the generators were overloaded too. `plot-scaling` draws the plot from
[cluster-scaling.csv](cluster-scaling.csv).

## 30 million workspaces

Five machines of 8 cores with every role, at commit `16d84ae`. Each workspace has one page of 100 bytes, at 128
dimensions. After each load, 2,000 edits/s and 480 searches/s ran for 60 s over the new workspaces.

| Workspaces | Search p99 (ms) | Write ack p99 (ms) | Server cores | Resident GB for each node | Load, workspaces/s |
|---|---|---|---|---|---|
| 1 million | 41 | 28 | 9.3 | 2.4 | 41,600 |
| 10 million | 40 | 25 | 10.1 | 4.9 | 74,700 |
| 30 million | 38 | 25 | 8.9 | 9.2 | 71,500 |
| 30 million, restarted with `-Xmx1g` and `storage.memory=1GiB`, for 120 s | 46 | 32 | 10.0 | 2.4 | |

With default settings resident memory grows as the caches fill. The live heap at 30 million was 35 to 47 MB on the three
nodes measured. The disks held 2,370 bytes for each workspace.

## `hot-split`

`scenario hot-split --scale 1 --external-faults` at commit `95e1b72`, with `--dimensions 256 --paragraph-bytes 240` to fit the disks.
The cluster had 3 log and gateway machines of 6 cores, 3 text and metadata machines of 4, and 7 vector machines of 8. Those had an
18 GB heap, `vector.index_cache_size=11GiB` and `storage.memory=4GiB`.

At 45 million chunks, the embedding owner of a shard was destroyed during that shard's split. The cluster repaired the machine's
replicas and finished the split by itself within 3 minutes.

| Figure | Result | Limit |
|---|---|---|
| Chunks | 60,741,239, imported in 14 minutes | 60 million |
| Vector, text and metadata shards | 37, 27, 27 | |
| Checked writes a second; refused or failed writes | 2,001; 0 | 2,000 |
| Search p99 during the requested splits | **1,286 ms** | 200 |
| Recall at 10 and at 100 | 0.980, 0.974 | 0.95 |
| Complete exact searches of the reference pages | 146 | |
| Violations, and differences in `verify` | **Not known** | 0 |

The machines' allotted time ended about 3 minutes into the final audit, and the scenario reports violations only after it. At 60 million
chunks the six remaining vector machines were saturated, at about 7 of 8 cores.

## Sizing for 2.5 billion chunks (extrapolated)

Nothing above 109 million chunks has run. This table scales the first run at 25,000 edits/s, which missed one rule, to machines of
8 cores, 32 GiB and 1 TB, with one spare.

| Term | Assumption | Need | Machines |
|---|---|---|---|
| Disk | 3,639 bytes for each chunk; disks at most 70% full | 9.1 TB | 14 |
| CPU, without the largest workspace | Twice the 35 cores measured | 70 cores | 10 |
| CPU, with a workspace of 60 million chunks at 100 searches/s | Search cost in proportion to size: 16 more cores, twice | 102 cores | 14 |
| CPU, with that workspace at 480 searches/s (8%) | 75 more cores, twice | 220 cores | 29 |

Memory is not extrapolated. The measured cluster had 8 KB of RAM for each chunk, so most reads hit a cache; 14 machines
would have 190 bytes, and search would depend on the disks. The tunnels' CPU is not counted.
