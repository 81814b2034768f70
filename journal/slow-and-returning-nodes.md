# Slow, new and returning nodes

## Problem

An election hides a failed machine within a second. Most degraded time came later: from its return, and from machines that were slow
without failing. [Performance](runs/e4d6857.md#failures) has the method.

## Runs

Seconds of degraded searches, without those sent to the faulted gateway. One run each of the scale model with 8 nodes, on different machines, so
the columns do not measure the changes between them. Neither had a wrong answer.

| Fault | `eb8a8ed` | `aeac8cc` |
|---|---|---|
| Paused for 40 s | 2.4 | 15 |
| Cut off for 10 s | | 1.9 |
| Power loss, restart after 10 s | 16, with 752 failed or `partial` | 7.1 |
| 16 busy loops for 15 s | 3.0, not detected | 5.1, detected after 3 s |
| 2,000 disk operations/s for 15 s | 8.4, and 9.5 for writes; not detected | 0.5, and 0.3 for writes |
| Packets delayed by 100 ms for 15 s | 12.6; detected after 1.2 s | |
| Lost, with its repair | 43, inflated: requests that had waited for a connection to the lost gateway counted for the next one | 50 |

In the first, one machine lost 1 to 1.8 cores to its host during the restart, and two did from the packet delay on. In the second, three machines used 5 to 6 of their
about 6.5 usable cores while one was down. Eight nodes put twice as much of a failed node's load on each survivor as 16. An earlier run with
6 nodes at `c3c0993` never recovered from the pause: 7 to 96% of the searches were slow from then on.

## Changes

| Cause | Change | Evidence by itself |
|---|---|---|
| A slow start began with a node's first answer, and ended before its stores served. A new replica had none. A hedge left too little of the 200 ms | Each replica has a slow start, whose reads go to both replicas at once | `noSearchWaitsForANodeThatHasJustCaughtUp` fails without it |
| A node with a slow disk or busy cores sends punctual heartbeats | They report the delay of an fsync, a worker and version checks | The rows for disk and busy loops. The fsync alone, in the first run, detected neither |
| On 100 saturated machines, leadership was transferred 317 times in 7 minutes | One node a minute can become slow, and none in a general overload | `SlowNodeDetectorTest`; not run on 100 machines again |
| A restarted node used 7 of 8 cores for 35 s, and was ready after at most 15 s | `/readyz` waits for the cores too | It waited 30 s in the second run, with a threshold of 70% |

## The start of a process

In those 35 s, the compilers took 1.5 cores, loading indexes 1.2, and catching up about 1.

JDK 25 does create an ahead-of-time cache with the incubating Vector API, without the module graph. One node was started empty on a loaded machine, imported 20,000
chunks, and got 1,500 edits/s for 20 s without a ramp. The cache, of 74 MB, came from the same run. The two took turns:

| CPU seconds | Without the cache | With it |
|---|---|---|
| Until ready | 12.7; 10.6; 9.4 | 10.1; 9.3; 6.3 |
| Compilers | 51; 56; 50 | 70; 53; 44 |
| Whole process | 241; 306; 228 | 188; 160; 132 |

So it is promising, but is not used yet. The cache is valid for one JDK build and one set of jars, so each installation needs a training run under load. And a node exits
through `_exit`, which writes no profile; the training run used a patched build.

On two cores, `scenario resize --scale 0.002` runs eight cold JVMs and saturates the machine. Failed writes, one run on each machine:

| Options | With a busy loop beside it | Without |
|---|---|---|
| Default | 211; 224; 1,605 | 559; 643 |
| Optimizing compiler at nice 12 | 241; 259; 738 | |
| `-XX:TieredStopAtLevel=1` | 142; 416 | 156; 298 |
| The same, without the selection of SIMD kernels | | 25; 55; 78 |
| The same, and `raft.leader_timeout=2s` | | 8; 9; 33, none of them 504 |

No compiler option was kept, since none was sufficient and each slows a warm node.

## Open

- Searches leave a machine only when its mean latency is 1.5 times its peer's, by which time its tail is above 200 ms.
- A version check cannot be hedged, so a slow leader degrades searches until it is detected.

## Eight machines

Half of the scale model at 12,500 edits/s, before a repair's catch-up was throttled. Three survivors were nearly saturated, and the repair outlasted the traffic.

| Fault | Degraded searches in s: first 4 s, with the recovery | Degraded writes in s | Failed or `partial` searches | Failed writes | Own gateway: requests, degraded |
|---|---|---|---|---|---|
| Paused for 40 s | 0.8, **15** | 0.2 | **2** | 166 | 146,270; 1,561 |
| Cut off for 10 s | **1.6, 1.9** | 0.2 | 0 | 164 | 96,971; 719 |
| Killed without closing connections, restarted after 10 s | 1.0, **7.1** | 0.2 | 0 | 87 | 134,281; 1,606 |
| 16 busy loops for 15 s | **3.3, 5.1** | **2.2** | **2** | 0 | 163,370; 5,356 |
| 2,000 disk operations/s for 15 s | 0.4, 0.5 | 0.3 | 0 | 0 | 69,402; 34 |
| Cut off for good, while it led nothing | 0.1, **50** | 1.9 | **1,008** | 67 | 22,094; 17,140 |
| Limit | 1 | 2 | 0 | | |
