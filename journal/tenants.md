# Floods, cold starts and limits

## A flood of one workspace

**Problem.** Pools counted requests and bytes, so one workspace's costly searches saturated the cores within its share. Small workspaces' search p99 rose to 111 to 752 ms,
and the flood's refusals took 0.6 to 1.1 s. [The design](../server/gateway/src/main/java/com/worthwise/gateway/admission/package-info.java) has the rules.

| Option | Outcome |
|---|---|
| Weighted fair queueing in every queue | Not built. It orders waiting work, but the running work of the flood still shares cores, network threads and the collector with the others |
| A target for CPU utilization | Not built. It misses disks and stores on other nodes, and fires for other processes on the machine |
| A window at the gateway, steered by the other workspaces' latency | Chosen. It covers every later stage, and without other workspaces it has no signal, so a lone one gets everything |

The accounting for one search takes 1.7 to 2.2 µs of CPU in a single-threaded loop, with 100 and with 30 million workspace IDs.

Three nodes with one core each, on a busy machine. 24 small workspaces send 200 requests/s, and one of 40,000 chunks floods. Each row is 12 s of one run, from 15 s after
the flood began, and no request of a small workspace failed. The rates are about ten times what these nodes served without the gate, by a rough estimate for the last three.

| Flood, per second | Served per second | Others' search p99 in ms |
|---|---|---|
| None, before and after | | 65, 39 |
| 600 hybrid searches | 13 | 56 |
| 400 searches with `top_k` 1,000 | 5 | 54 |
| 1,500 listings of 1,000 records | 25 | 67 |
| 200 puts of 100 KB | 14 | 69 |
| 1,500 patches with 1,000 readers | 64 | 56 |

From 8 s after the start, an earlier build gave 365 to 1,062 ms for the puts, with 10 to 26 failed requests, and 257 ms for the patches. The writes of the first second were still running then.
Deletes reached only 3,000/s, which the nodes served. A throttled search flood got a sixth to a half of its earlier rate, and its patches waited up to 10 s.

What failed on the way:

- **The usual latency was unknown.** A flood right after an import left no samples, so no search counted as slow. A flood now starts at the smallest window, where the samples are true.
- **A cold node's p95 is too high.** Without the bound of 4 medians, the flood kept its full rate and the others' p99 was 281 ms. With 3 medians and a threshold that could only fall, noise held the flood at its floor, 5 to 7 searches/s of about 30 to 40.
- **A victim became a suspect.** With 20 searches/s at 400 ms it had 8 in flight too, and then nobody was left to protect. A suspect must cost a quarter of the most costly workspace.
- **A busy workspace was throttled on a slow machine.** In `scenario fair-import`, 1,103 requests got 429, against 4 before. Lateness of the others proves no overload, so a flow now also needs a backlog of its own.
- **The start throttle counted the flood's waiting requests**, and refused 161 puts of other workspaces.

## Cold starts

**Cause.** On a restarted node with one core, the two compiler threads took 40 to 45% of the process's CPU time for over a minute. The gateway admitted everything meanwhile, because each existing
limit needs completions that are late for 2 s, and exempts light workspaces. Searches timed out after their work.

New clusters of three nodes with one core each, on a busy machine, at 800 puts/s and 200 searches/s over 2,000 workspaces. One run each:

| Seconds | Without `StartThrottle`: served/s, put p50 in ms, 503/s | With it |
|---|---|---|
| 0 to 10 | 284, 4,696, 70 | 110, 2,548, 0 |
| 10 to 20 | 122, 11,307, 49 | 262, 511, 0 |
| 20 to 30 | 443, 8,097, 87 | 515, 356, 0 |
| 30 to 40 | 781, 1,620, 5 | 675, 372, 0 |

That build engaged at 500 ms of work in flight, and the present one at 1 s. The throttle does not shorten the compilation, so 429s still last as long as that. An ahead-of-time cache with profiles was not tried.

## Limits

| Question | Chosen | Rejected |
|---|---|---|
| A rate for the whole cluster | Every gateway has a copy of the bucket, and reports what it took | The rate divided by the gateways gives a client with one connection a fraction. An owner for each workspace adds a round trip to each request |
| The chunk quota | The gateway adds it to the put, and the log's leader compares it with the workspace's row | A cached count at the gateway is not exact |
| The largest workspaces | Candidates that writes keep current after one scan | An index by size would add a row to every write |
| Usage | Sums for 1,024 workspaces, pruned to the highest of each measure | A count-min sketch has no names |

## False throttling

**Problem.** On nine machines at 25,000 edits/s, the large workspace (8% of the traffic, a third of its nodes' cost) was throttled in the cold warm-up, and 78% of its
requests got 429 for 3 minutes. One machine had 50% CPU steal, so the others stayed late. After the cut of a zone the same happened for up to 365 s.
The gate's own refusals made the flow count as a flood, and a flood yields to the slightest delay.

| Change | Reason |
|---|---|
| A flow is limited only if its cost, scaled by its refusals, is twice that of all others on some node | A third of a node's cost is ordinary skew |
| `FloodProbe` enlarges the window while the others stay late | It is the only evidence that the flow is not the cause |
| A flow at its regular rate of the last minute is limited only after 4 s, and probed every 2 s | On three real nodes, a workspace with 80% of the traffic lost 89% of its puts for 21 s after a node's return, and was throttled for an fsync of 1.2 s |

The first probe doubled the window in every period, and failed only if the mean duration had doubled and requests were still refused. A real flood escaped through it,
because the mean trails the window by a full queue, and the refusals end first. A step now waits for a full window of completions, and shrinks as the duration rises.

Not built: an estimate of the demand in cores. The stores' work for writes is not measured, and busy time includes steal and cold code.

## The first seconds of a flood

**Problem.** The gate needed a slow completion, four periods of polls and 750 ms of backlog, which took 2 to 12 s on real processes. `FloodOnset` now bounds a flow from its
eighth request in flight, or its second large one, and lets the excess wait.

Three nodes with one core each at a load average of 90 to 160, where the others' search p99 was 65 to 120 ms without a flood. Each cell is one run, of the first 18 s of the flood.
The script shares the fourth core with the embedder. "After" lacks the rule for regular flows.

| Flood, per second | Others' search p99 in ms: before, after | Seconds until every search was under 300 ms | Others' 429s |
|---|---|---|---|
| 1,500 hybrid searches | 2,996; 545 | 13; 5 | 107; 0 |
| 400 searches with `top_k` 1,000 | 241; **1,056** | 0; **5** | 0; 0 |
| 200 puts of 100 KB | 794; 482 | over 17; 7 | 0; 0 |
| 1,500 patches with 1,000 readers | 1,592; 1,106 | over 17; 6 | 90; 0, and 13 `partial` |
| 8,000 deletes, mostly of missing pages | 666; 506 in an earlier build | 6; 8 | 0; 2 |

The first flood of a run meets cold code: the hybrid searches before, and `top_k` after, which had 174 ms as the second flood of an earlier build.

The final build, in the same way at a load average of 18 to 60. The client kept at most 2,000 requests in flight, so not every flood reached ten times the capacity.

| Flood, per second | Served per second | Others' search p99 in ms: without, with it | Remark |
|---|---|---|---|
| 1,500 listings | 13 | 160; **1,251** | Slow in the first 2 s, and again for 2 s after 9 s, which was not traced |
| 6,000 small puts | 3,670 | 52; **1,237** | The gate never engaged. The cause was not traced; this is only 1.6 times the capacity |
| 150 batches of 50 pages | 34 | 67; **474** | `StartThrottle` refused some requests of the others in the first 5 s |
| 1,280 gets | 1,271 | 67; 49 | `LogReader` bounds them |
| 8,000 deletes | 8,003 | 29; 44 | No overload |

A trace of the window on real processes showed four faults that the simulator did not:

- The bound doubled from 2 to 160 while almost nothing completed, because the others were not late yet. Growth is now limited by completions.
- A flow whose requests were all refused for memory never waited for its window, and so was released.
- Its measured share fell to nothing while the stores worked off its writes, so its window grew. It now stays while the others are delayed.
- A flood of searches got the others' puts shed from the network threads, because a workspace was light only within one admission pool.

**The first second is still not protected.** The others' latency reaches the gateway 0.5 to 0.75 s late, and a write is acknowledged before the stores apply it: a window of 2 to 13 admitted about 1,000 patches in 4 s.
Pacing patches to the stores, as `BulkWindow` does with puts, was not tried.
