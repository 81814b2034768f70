# Degraded time under load

**Problem.** Faults had been injected by hand, a vector node had never been measured, and 34 searches had failed during log
faults. Those figures covered the 5 s after each fault. `bench --faults` counts everything until the next fault, and most of the
degraded time turned out to follow a node's return, not its failure.

## Runs

`bench --faults ... --size 600000` with nine nodes, the embedder and the generator on 12 pinned cores of a shared machine. Heaps
were 2 GiB, or the generator's 4 or 6 GiB after a restart. Every completed run is listed, and each is a single one. The builds also differ
in unrelated work, and the hypervisor took up to 11% of the CPU in runs 2 and 3, against 2% in runs 4 and 5. No run had a violation.

Seconds of degraded searches for a pause, and for a kill with a restart:

| Run | Build | Edits/s | Log | Text and metadata | Vector | Gateway |
|---|---|---|---|---|---|---|
| 1 | Before | 8,000 | 1.1, 0.6 | 0.9, 1.2 | 4.3, over 8.1 | 7.9, 13.3 |
| 2 | Leader finder, slow start, priority thread | 8,000 | all | all | all | all |
| 3 | With the fixes to shedding and transfers | 5,000 | 1.1, 2.1 | 1.1, 0.5 | 0.7, 0.3 | 1.2, 1.5 |
| 4 | With the restart delay, pre-touched heaps and a pause goal of 30 ms | 5,000 | 0.5, 0.1 | 0, 0 | 0.1, 0.5 | |
| 5 | Without the pause goal; with the copy fix, at a copy rate of 12 MiB/s | 5,000 | 0.5, 0 | 0, 0 | 0, 0.1 | |

Except in run 2, no search failed during a fault of a log or store node. A log node degraded writes for at most 0.3 s, except
for 1.2 s after the kill in run 1. In runs 1 and 2 the gateway's pause came first, on a cluster that was still overloaded from its
30 s warm-up.

## Causes

The runs cannot separate the changes, so each row gives a test's result with and without one.

| Cause | Without the change | Change | With it |
|---|---|---|---|
| A version check's timeout followed the recent latency, and a check that timed out was abandoned | Simulator, a leader that answers in 600 ms: searches got 503. Six pauses: 591 searches above 200 ms, at most 645 ms | Checks keep waiting, and one copy for each partition looks for a new leader | No 503, and each check is sent once. 325 above 200 ms, at most 519 ms |
| A returning store node got its full share at once | Simulator, a restarted node that answers in 300 ms: up to 721 of 3,000 searches above 200 ms | Slow start over 20 s | At most 55 ms |
| While one replica was paused, a garbage collection of the other sent reads to the paused one | Simulator: searches above 200 ms | A node in an outage ranks last, and hedges away from it need no budget | None |
| Shedding never ended. A paced thread reads its sockets before it runs a due probe, so over 5% of the requests always counted as excess | Run 2: about 8% of the requests got 429 for over two minutes, with cores idle | Excess begins after 10 ms of service with the probe overdue | `ThreadLoadTest`: no refusal after the overload |
| The controller moved leadership to a node that had just been killed, and the leader refused writes until the transfer timed out | Run 1: 1 s of degraded writes | The leader accepts writes until the target answers | `FailoverTest`: no refusal |
| A log replica's state copy was limited to 64 MiB/s, which we estimate to be the peak's write rate on three log nodes | Simulator, writes at 1.5 times the limit: not serving after 16 s, when the test ended | The limit applies on top of the write rate | Caught up |
| Heap growth made collections take 100 to 360 ms, probably through page faults, which are slow on this machine. A log leader's pause cannot be hedged | Run 3 | `-Xms` equal to `-Xmx`, and `-XX:+AlwaysPreTouch`. Not the default, because the whole heap becomes resident | Run 5: two pauses above 60 ms |

Two more changes follow from the timelines, and were not measured by themselves. A restarted node gets leadership after 20 s
instead of 5: in run 3, about 0.8 s of degraded searches followed that transfer. And the reads of a peer that catches up get three
eighths of the cores: the degraded window of run 5 coincided with its pulls.

The 34 failed searches were not reproduced on real processes. The first row is the only path to a 503 that we found.

## Wrong guesses

- **Cold caches at the surviving vector replica.** From run 3 on, no window was degraded in the 2 s after a vector node's failure.
  This corpus has no workspace above 100,000 chunks, so a larger one may differ.
- **G1's pause goal.** `-XX:MaxGCPauseMillis=30 -XX:MaxTenuringThreshold=2` gained nothing over pre-touching alone.

## At the peak

`bench --faults all --size small --rate 25000 --duration 200s --pre-touch --recall-samples 20` on 32 idle cores, one run each. A sampler
recorded each thread's CPU time and run-queue delay, and a temporary patch logged the slow RPCs of the second run. That build also has
text deltas and a cheaper search: the nodes used 14.6 cores instead of 16.3. Its generator stalls less too, so the difference
is not that of the nodes alone. Neither run had a violation. An earlier attempt at `00993c6`
ended when the generator ran out of file descriptors, with a fifth of all searches failed or slow.

| Build | Log | Text and metadata | Vector | Failed searches, without gateway faults | Seconds until a restarted log, text and vector node served |
|---|---|---|---|---|---|
| `1f12bbb` | 3.4, 5.4 | 4.4, 12 | 0.6, 2.4 | 1,032 | 13, 10, 14 |
| The changes below, up to `0e65c25` | 0.9, 0.1 | 0, 0 | 0, 0.7 | 0 | 18, 18, 21 |
| `625c3af`, which polls the network after 20 ms | 0.9, 0 | 0, 0 | 0.7, 0 | 0 | 19, 18, 19 |
| `ebbd260`, which [warms the standby](#a-cold-standby) | 0.5, 0 | 0, 0 | 0, 0 | 0 | 15, 19, 17 |

The machine was not out of cores, as we had thought: at least 4.8 were idle in every second. But threads waited in the kernel's run queues
for about as long as they ran, and twice as long during a catch-up, and a search passes through many threads.

These runs used `--size 600000` on 12 pinned cores of a shared machine, whose disk other work kept busy. All had the throttle and ZGC.

| Edits/s | Build | Log | Text and metadata | Vector |
|---|---|---|---|---|
| 11,000, which saturated the cores | | 1.8, 15.7 | 14.8, 5.4 | 10.9, 15.5 |
| 8,500 | With text deltas | 0.5, 0.2 | 1.6, 1.5 | 1.3, 0.4 |
| 8,500 | The same, with short slices and nice 10 for background threads, set from outside | No report. 693 slow searches in 144 s, against about 2,740 in the row above | | |
| 8,500 | Default slices, omitted pages, a search thread | 0.6, 0.2 | 3.7, 0 | 0.3, 0.3 |

| Cause | Evidence | Change |
|---|---|---|
| All replicas of a node caught up at once | A restarted text node used up to 4.6 cores for 7 s, and each log node up to one more | A time budget for each node. It delays the return of redundancy |
| A catch-up read and sent the base page of every changed document | By reading | Pages that the receiver has are omitted. The first version made a copied replica rebuild itself, which `be2ac4e` fixes |
| A restarted log node's first leadership | Version checks stalled for 0.4, 0.5 and 1.1 s. The JIT's log showed class loading and mass deoptimization. It caused the 3.7 s above, because the transfer fell into the next fault | `LeaderWarmUp`, and one transfer to a node at a time. At the peak, no stall of 70 ms was logged |
| Feed reads from disk shared the workers of version checks | Checks stalled for 340 ms when a text node resumed | A pool of their own, and a small first batch |
| The generator's G1 pauses | Two a second, of up to 109 ms. Send delay p99 64 ms | ZGC: 9 ms, for 0.6 more cores |
| Pre-touching a restarted vector node's heap | 7 to 8.5 cores for 3 s | 3 cores for 6 s |
| A resumed vector follower took its own pause for the owner's silence | Its log showed substitutions | A pull that outlasts its timeouts does not count |
| Netty runs queued tasks for 1 s before it polls | In the 0.7 s above, no gateway had a search over 200 ms, a sixth of the searches were slow, and the generator, which has six network threads, opened connections | 20 ms. `NetworkThreadsTest` ran 5,112 tasks before a poll without it. |
| The generator tried to connect to a dead gateway for every request | 7 cores instead of 3.5, and 14.6 degraded seconds in the second run | It avoids that gateway for 100 ms. The next run had 1.4 s |

Time slices were measured alone, by switching every 6 s in one run of 120 s at 9,000 edits/s without faults:

| | Default | Nice 10 for background threads | Slices of 0.5 ms | Both |
|---|---|---|---|---|
| Searches over 50 ms at the gateway | 4.6% | 3.3% | 2.4% | 1.8% |

Only the slices were kept. A nice value could starve compaction on a saturated machine, and new threads inherit it.
An AOT cache was not pursued: with the incubating Vector API, JDK 25 declined to archive the heap, and a useful profile needs a training run under load.

## A cold standby

In the third run, a third of the searches were slow for 0.7 s from the moment that a vector node was paused. The kill 23 s later, when
the survivor had already served every workspace, degraded nothing. We inferred that the survivor was scanning its peer's workspaces
from the database, so cold caches do matter at this size and rate. We have no profile of that moment.

| Option | Outcome |
|---|---|
| Send each workspace to both replicas | Halves the cache when memory is scarce. Not built |
| Load a workspace when it is edited | An import would fill the cache. Not built |
| **Report one scan in 16 to the standby, which loads while its cache is under half full** | The fourth run. Its vector nodes used 4.25 cores, against 4.39 |

The second run had no degraded window at that pause either, so one clean run does not prove the fix. With a cache that is over half full,
the standby stays cold. The one run at size `medium` and the peak after this change [failed](runs/0.1.0-one-machine.md#size-medium-on-32-cores).
Its CPU was unchanged and its stalls coincided with steal time, but we have not excluded the change as a cause.

## Open

- Each figure at the peak is from one run. The only replica of a shard cannot be hedged, so one long collection there can still degrade a window.
- A restarted gateway degrades searches for over a second. It uses five cores for about 8 s at the peak, and the generator gives it as
  many requests in flight as a warm one. Only a load balancer can give it a slow start.
- The fixes were not run on separate machines, where the peer of a large vector shard [has no headroom](cluster-bottlenecks.md).
- `bench` reports a resumed store node as recovered before its replicas have stopped serving to catch up.
