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

## Frames for an edit

The target is at most 1.5 times the frames of nine nodes. **It is missed: 2.3 times at the same rate for a node, and 4.3 times at the same total rate.**

These are from the simulator at `caa3276e`, which runs the real nodes at the real rates in virtual time: all roles, three zones, a busy CPU and so rounds of 40 ms, 20 equally busy workspaces for a node, and 0.24 searches for an edit.
Writes that one gateway sends to one node at the same instant count as one request and one response, as the real transport combines them. Each is one run of 240 to 1,000 virtual ms. The clusters formed, and no request failed.

| Nodes | Edits/s | Frames | Writes | Forwarded searches and version checks | Raft entries | Keepalives and link probes | The rest |
|---|---|---|---|---|---|---|---|
| 9 | 25,000 | 0.98 | 0.14 | 0.66 | 0.04 | 0.02 | 0.12 |
| 100 | 277,778 | 2.27 | 1.17 | 0.75 | 0.04 | 0.03 | 0.28 |
| 100 | 25,000 | 4.25 | 1.88 | 0.78 | 0.43 | 0.57 | 0.59 |
| 9 | 2,250 | 3.19 | 1.07 | 0.63 | 0.42 | 0.28 | 0.79 |

At 250 edits/s for a node, 100 nodes take 1.33 times the frames of nine, because neither batches much. At the peak's rate for a node, the writes alone decide. A gateway with `w` writes in a round on `n` nodes
sends `2 (n - 1) (1 - e^(-w/n)) / w` frames for each, which is 0.14 and 1.20 here. That never exceeds 2, so the cost of width is bounded. The rest of the 100 nodes still includes gateways that had not yet learned every shard table.

| Option | Why it was not built |
|---|---|
| Relay writes through one node of each of 10 cells | About 0.35 frames for a write (calculated), which would meet the target. But every page crosses the network twice, an ack waits for two rounds, and a relay's failure gives unknown outcomes to writes whose leader is healthy |
| Rounds that grow with the cluster | The same frames need rounds of about 0.5 s, twice the limit of an ack |
| Clients send a workspace's writes to its leader | No frame at all, but clients and load balancers would need the routing table |

## One hundred processes with all roles, on six cores

`cluster start --nodes all=100 --zones 3`, with heaps of 128 MiB, the first compiler tier only, `raft.leader_timeout=5s` and `cluster.failure_timeout=30s`. **It formed, but it did not carry traffic, so it gave no counts.**

The idle nodes alone saturated the cores, and took 19 GB. With a seventeenth of a core, the controller's leader answered heartbeats too late, so we gave the three seeds one core of their own.
`cluster start` gave up after 382 s. After 11 minutes all 1,800 replicas served, with 17 to 19 on each node. A load then ran at 26 chunks a second, and was stopped.

Starved nodes kept switching their links to relays and back, which adds messages when there is no CPU for them. Whether that can sustain an overload on real machines was not examined.
