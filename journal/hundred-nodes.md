# One hundred nodes on one machine

The question: does any role's work grow with the number of workspaces, or with the square of the nodes?

The scenario `many-workspaces` reads each node's `/metrics`, idle and under constant checked traffic, with 1,500 and then
150,000 one-page workspaces. We ran it once with 25 nodes (48 shards and partitions, 100 writes/s) and once with 100 nodes
(192, 400 writes/s), so that the traffic for each node is equal. The machine was busy (32 cores, load average 50 to 170), and
the runs had a low priority. Read the figures as ratios.

```sh
WORTHWISE_JAVA_OPTIONS='-XX:TieredStopAtLevel=1 -Xmx192m -XX:ActiveProcessorCount=2' bin/worthwise scenario many-workspaces \
  --scale 0.005 --duration 90s --set storage.memory=32MiB --write-rate 400 --nodes log=24,text=20,metadata=20,vector=24,gateway=12
```

The 25-node run had a quarter of each role and `--duration 200s`. Both had no violation and a clean verification. With 100
nodes, 749 of 11,051 searches were refused with 429; with 25 nodes, none.

## Mean CPU of a node, in thousandths of a core

| Role | State | 25 nodes, 1,500 | 25 nodes, 150,000 | 100 nodes, 1,500 | 100 nodes, 150,000 |
|---|---|---|---|---|---|
| gateway | idle | 6 | 5 | 5 | 5 |
| log | idle | 68 | 60 | 66 | 72 |
| busiest log node | idle | 115 | 106 | 207 | 248 |
| metadata | idle | 17 | 15 | 15 | 15 |
| text | idle | 19 | 15 | 15 | 16 |
| vector | idle | invalid | 19 | invalid | 18 |
| gateway | loaded | 121 | 104 | 73 | 108 |
| log | loaded | 218 | 217 | 118 | 191 |
| metadata | loaded | 60 | 60 | 37 | 50 |
| text | loaded | 61 | 60 | 38 | 51 |
| vector | loaded | invalid | 109 | invalid | 96 |

- **Workspaces.** Idle CPU is flat in both clusters, and so is loaded CPU with 25 nodes. With 100 nodes, loaded CPU rose by 34 to
  62%, but stayed near or below that of 25 nodes. The first window had the highest load average, so we attribute the low figures
  to starved processes; we did not repeat the run to confirm it.
- **Nodes.** CPU for each node is flat, so the total is linear. The busiest log node, presumably the controller's leader, used
  about twice as much for four times the nodes.
- **Metrics.** The number of series was the same in all windows: 321 on a gateway, and 52 to 81 on other nodes.
- **Memory.** With 100 nodes, mean resident memory went from 135-223 MiB to 138-246 MiB by role, under the same limits.

## What went wrong in the measurement

A first run with 25 nodes and the default JVM options showed loaded CPU *falling* by 25 to 45% with more workspaces. It
measured the JIT compiler's warm-up, so the runs above use the first tier only. That in turn invalidated the vector nodes' first
windows: without the optimizing compiler, the selection of SIMD kernels spins on one core until its limit of 120 s. The first run,
which has no such spin, had idle vector nodes at 23 and then 18.

In that first run a vector node's resident memory grew from 243 to 807 MiB. With a heap of 192 MiB, the same data fitted
and it grew by 40 MiB, so the growth was heap and cache that were allowed, not state for each workspace.

## One hundred separate machines

`benchmarks/scale-model` at `a22263b0`, on 100 machines of 2 cores with 1,500 MiB for a node, 60 million chunks and the peak, for 90 s.
It failed, with 21% errors and no wrong answer. Three quarters of the machines were saturated.

| For an edit | 16 machines | 100 machines |
|---|---|---|
| Server µs | 2,548 | 4,961 |
| Frames | 2.4 | 8.4 |

| Finding | Change |
|---|---|
| A quarter of all frames were leader probes and their refusals. A gateway sent one request a second to a partition, and its stall timeout gave each a weight of 1/128, so it stayed near its minimum for minutes | The weight grows with the time since the last sample |
| The hot workspace was split by load into 14 vector shards, most too small for lists, so each search read nearly every code | A workspace's fan-out is limited |
| 317 leadership transfers in 7 minutes, as nodes were found slow and then not | The rate at which nodes become slow is bounded |
| The compiler still took 28% of the CPU in the second minute of traffic | None. Each small node pays for its own compilation |

Small machines are a poor fit for another reason: nothing batches, because a pair of nodes exchanges 2.5 writes a second.
