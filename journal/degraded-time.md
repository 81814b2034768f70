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

## Open

Run 5 misses the vector node's target by one window. The ranking of replicas and the limit on a peer's reads came after it; a run
with them was stopped during its warm-up.

A restarted gateway degrades searches for over a second. It uses three cores for about 10 s, against 0.7 afterwards, and the
generator gives it as many requests in flight as a warm one as soon as it listens. Only a load balancer can give it a slow start.

At the peak, one machine has no headroom for a recovery. `bench --faults all --size small --rate 25000 --pre-touch` at `00993c6`, on
32 cores, had 623 slow searches in the 20 s after a log node's pause. But the restart of a log node and both faults of a vector node
each saturated the machine for 15 s or more, and a fifth of all searches failed or were slow. The generator then ran out of file
descriptors before it printed its figures, probably through idle connections, which `7ed2067` bounds.
