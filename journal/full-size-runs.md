# The three failures at full size, and growth beyond 61 million chunks

## Questions

One machine has disk for about 15 million chunks, so these need separate machines.

1. Does `hot-split --scale 1` pass with default settings: does every split of a workspace of 60 million chunks end while 2,000 writes a second continue, with hybrid searches, erasure and a killed node?
2. Do `delete-during-backlog --scale 1`, and `pause-and-replay` beside millions of chunks, pass? Each gets one otherwise idle machine.
3. What breaks first at 250 million narrow chunks, and then at a billion: the load, the main job, the loss of a machine or `verify`?
4. With the planner's fix from the run of a billion, what breaks at the full count of 2.5 billion?
5. Does `hot-split` pass once imports yield to searches, and do the formats of cluster version 5 survive real power losses? One machine cannot drop unsynced writes.

**No check found a lost write or a wrong answer. `delete-during-backlog` and `pause-and-replay` pass. `hot-split` misses its latency limit, and so does the main job at both sizes.** The runs found six bugs.

The machines were virtual, with 24 GB of free disk and a tunnelled network. Their hosts withheld 1 to 58% of the CPU, which every latency below includes. Each column is one run.

## `hot-split`

Three log machines of 6 cores, four text machines of 8, and 14 vector machines of 4 cores with 13,000 MiB. Settings were the defaults, and texts were short to fit the disks.
A vector node was killed from outside while it was the source of the second round's split, and restarted after 5 s.

```sh
benchmarks/large-workspace $HOST $DIRECTORY hot-split --scale 1 --write-rate 2000 --paragraph-bytes 240 --external-faults --seed 5101
```

| | `2d9effa4` | `a1060369` | `8e47e0d9`, with eight text machines, and hosts that withheld 0 to 4% |
|---|---|---|---|
| Chunks | 61.2 million | 61.0 million | 61.2 million |
| Seconds of the four rounds of splits | 86; 272; 413; 570 | 61; 180; 231; 404 | 54; 148; 181; 374 |
| Checked writes a second; failed ones | 2,000; 0 | 2,000; 0 | 2,001; 0 |
| Refused and resent pages of the import, of 7.5 million | **1,006** | **1,150** | 0 |
| Search p99 during splits in ms; the limit is 200 | **432** | **372** | **219** |
| Searches: complete, `partial`, 429, 503 | 502,920; 18,428; 7,702; 213 | 371,345; 14,102; 15,736; 513 | 515,204; 2,435; 317; 143 |
| Exact searches of untouched pages, all equal | 1,072 | 734 | 681 |
| Recall at 10 and at 100 | 0.977; 0.981 | 0.977; 0.984 | 0.977; 0.980 |
| Differences in `verify`, of 7.8 million pages | 0 | 0 | 0 |

- In the third run, the import yields to searches. The slow intervals during splits were mostly those of the last round, and were not traced.
- The first run's logs had 70 exceptions of keyword scans, which we overlooked at first. They showed [a bug that gave wrong scores](bugs/long-query-scans-released-page.md).
- Without `--external-faults`, the first two imports' refusals would be a second violation.
- Erasure was on, but at its default of 24 hours no node completed a pass. In the first and the third run, a replica lacked the disk space for its erasure after the traffic, and was deleted to be copied again.
- In the first run, a split set off moves that made the next one wait for up to five minutes. The second run has [the planner's fix](bugs/split-is-followed-by-many-moves.md).
- Nearly all 429s fell into the first two minutes, while one vector shard on two machines took the import and 250 searches a second. [The import was not slowed first](bugs/import-starves-searches.md).
- Most `partial` responses came during the import. In one sample of 20 s, most vector machines were half idle, and the most refused reads belonged to a machine that lost 51% to its host and to its peer. Idle hosts are needed to separate the import's effect from theirs.

## The other two failures

Each ran on one machine of 8 cores, with the default cluster of 11 nodes.

```sh
bin/worthwise scenario delete-during-backlog --scale 1 --paragraph-bytes 500 --seed 5102
bin/worthwise scenario pause-and-replay --scale 1 --bulk-chunks 3000000 --paragraph-bytes 300 --seed 5103
```

| Scenario | Build | Result |
|---|---|---|
| `delete-during-backlog` | `2d9effa4` | **A vector node ran out of heap**, because [closed replicas leaked](bugs/closed-replicas-stay-on-the-heap.md) |
| | With that fix | After 90 deleted replicas, a node had 8 on its heap, and 43 MB of byte arrays instead of 272. **The compaction never ended**, because [two splits were repeated 95 times each](bugs/split-without-space-repeats-forever.md) |
| | With both, before `4d0d216c` | **Passes.** Both splits still ran out of space, and waited. 5,025,000 chunks, a stall of 1,804 s, a deletion in 9 ms with 2.6 million chunks pending, and replica files from 15.2 GB to 0.16. Of 36,137 other searches, 1,716 got 503 |
| `pause-and-replay` | `2d9effa4` | **Passes** beside 3,015,000 chunks, with 1.6 million operations. 359 old batches were fenced and 99,810 late embedding results discarded. 0.3% of the writes got 429, and 2.1% of the searches 429 or 503. A compaction took a vector node 462 s |

## Growth

Machines of 4 cores with every role, and 1 GiB and 200 bytes for each chunk of their share. There were no zones, TLS, backup or ageing, and searches had the mode `vector`.

```sh
CHUNK_COUNT=1000000000 RATE=25000 benchmarks/scale-model $HOST $DIRECTORY --text narrow --dimensions 16 --ids uuid --workspace-chunks 75 --seed 51207 \
  --warmup 40s --duration 180s --recall-samples 2
```

Three figures in a cell are the median machine, the one at 90% and the last. The shares of the cores are from 50 or 60 s of the run. [The first table](where-the-time-goes.md#the-limit) counts the limits, for 768 dimensions.

| | 252 million chunks (`2d9effa4`) | 1,008 million (`f0343ad9`) | Limit |
|---|---|---|---|
| Machines; pages; largest workspace | 20; 44 million; 6 million chunks | 66; 177 million; 24 million chunks | |
| Import: seconds; µs for a chunk | 1,180; 117 | 1,827; 123 | 74 µs |
| Disk bytes for a chunk | 1,089 | 1,098 | |
| Edits/s served; seconds | 11,999; 120 | 24,963; 180 | |
| Server µs for an edit | 2,816 | 3,555 | 356 |
| Disk reads; KB read; KB written; frames | 4.0; 53; 21; 3.9 | 6.0; 61; 34; 5.4 | 7.0; 69; 20 |
| Search p50, p99 in ms | 40, **304** | 45, **3,037** | p99 200 |
| p99 up to 200 chunks; above 100,000 | **209**; **741** | **686**; **3,820** | 200 |
| Ack p50, p99 in ms | 69, **356** | 73, **3,049** | p99 250 |
| Ack to searchable p99 in s | 0.9 | **33.5** | 5 |
| Errors; lowest recall; violations | **0.085%**; 0.987; 0 | **1.7%**; 0.991; 0 | 0.01%; 0.95; 0 |
| % of the cores: computing; network threads; other processes | 30; 11; 12 | 25; 9; 11 | |
| Waiting for the disk; for the host; idle | 3; 13; 30 | 5; 18; 32 | |
| Cores that a node used | 1.6, 2.1, 2.5 | 1.2, 2.0, 2.8 | |
| Threads waiting for a core | 2, 5, 8 | 2, 5, 9 | |
| % that the host withheld | 9, 28, 42 | 14, 39, 58 | |
| Why the last were last | The largest workspace, and slower machines | The largest workspace had no index on four nodes | |
| A machine is destroyed, at edits/s | 8,000 | 12,000 | |
| Degraded seconds of writes; of searches | **14.7**; **100** of 200 | 2.0; **all** 160 | 2; 1 |
| The same in the 40 s before | 0.1; 6.3 | 0.5; 39.5 | |
| Failed writes; violations | 2,968; 0 | 112; 0 | |
| `verify` afterwards: seconds; differences | 606; 0 | 1,277; 0 | |

- **At a billion, the index of two shards of 10.5 million chunks did not fit the heap, and [the planner did not know](bugs/planner-ignores-the-heap-of-indexes.md).** Their nodes scanned 4.8 million sign codes for a search, and most searches of that workspace were `partial`. `c08f2455` reports that share. The workspace's slow edits were not traced.
- At 252 million, leaders were elected within a second, and every replica was replaced after 149 s. The writes degraded 10 s after the loss, when the remaining node of a shard of the largest workspace was found slow.
- `verify` has a long tail: a third of its time at a billion went to the last ten key ranges.

### A billion again

`adc8cdb8` repeated the load on 66 new machines, and ran the main job twice, without a lost machine or `verify`. No answer was wrong. The import took 1,227 s, at 112 µs for a chunk.

| | Three minutes after the import; 180 s | Ten minutes later; 300 s |
|---|---|---|
| Edits/s served; server µs for an edit | 24,991; 4,296 | 24,999; 5,987 |
| Disk reads; KB read; KB written | 3.9; 50; 26 | 11.4; 161; 101 |
| Search p50, p99 in ms | 29, **492** | 39, **729** |
| p99 up to 200 chunks; above 100,000 | 133; **940** | **219**; **1,329** |
| Ack p50, p99 in ms; ack to searchable p99 in s | 54, **1,178**; 2.4 | 77, **957**; 2.2 |
| Errors, nearly all `partial` searches | **0.38%** | **0.69%** |
| % of the cores: user; system; waiting for the disk; for the host; idle | 32; 26; 2; 4; 36 | Not measured |
| Cores that a node used; threads waiting for a core; % that the host withheld | 1.4, 2.4, 2.7; 2, 4, 7; 2, 8, 58 | Not measured |

- The planner's fix held: ten splits began because indexes exceeded a node's memory, and no node refused an index during either run.
- The last machines had the largest workspace's vector shards, and were 6 to 10% idle. Each of its searches asks all of those shards.
- In the second run the nodes rewrote log rows, texts and segments, which tripled the I/O. No erasure was due, and the cause was not traced.

## The full count

`06d521a6` began to load 2.5 billion chunks on 165 machines of 3 cores, from 12 generators with `--load-concurrency 40`. **We stopped it after nine minutes, at about 8%.**

- The largest workspace set the pace. Its log leader and its embedding owner shared one saturated machine, which took 10,000 to 15,000 chunks a second. Every loader soon waited for one of its batches, while most machines were 60 to 90% idle.
  At that rate its 60 million chunks need over an hour of all machines, and the budget would not have covered the rest of the run.
- [Its follower fell behind during the first split](bugs/follower-falls-behind-during-a-split.md). We took that for a split that never ends, which later runs refuted. The rate after the split is unknown.
- [Three generators gave up](bugs/bench-needs-a-quick-status.md) at their start.
