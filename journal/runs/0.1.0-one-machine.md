# Release 0.1.0: performance

[The benchmark](../../docs/benchmark.md) defines the workload and a passing run. This page has the figures for one machine.

| Page | Figures |
|---|---|
| [Against the baseline and the peers](0.1.0-peers.md) | CPU and disk beside PostgreSQL, OpenSearch and the first version |
| [On separate machines](0.1.0-separate-machines.md) | Scaling, 100 million chunks, machine failures, and the sizing for 2.5 billion chunks |
| [Embedders](../../docs/embedders.md#measurements) | Recall and disk use with a real model |

All machines were virtual, with AMD EPYC cores whose speed differs by up to a factor of 2 between hosts. Compare figures only
within one table. Server CPU for an edit includes its 0.24 searches, and falls as the rate rises.

## Size medium on 32 cores

The peak of 25,000 edits/s and 6,000 searches/s **passed in one of three runs**, and no higher rate has. The machine has too little
headroom for the times when its host takes CPU away (steal time). The passing run is of commit `96836ba`, on one
machine with 125 GiB that also ran the generator. Settings were the defaults, but the heaps were fixed and pre-touched.

```sh
WORTHWISE_JAVA_OPTIONS="-Xms10g -Xmx10g -XX:+AlwaysPreTouch" bin/worthwise cluster start --data-dir D --nodes all=3
bin/worthwise bench --data-dir D --size medium --rate 25000 --recall-samples 60 --pre-touch
```

| Figure | 5 minutes at the peak | Rule or target |
|---|---|---|
| Edits/s for a server core | 1,704, on 14.7 cores | [4 times the best peer's](0.1.0-peers.md) |
| Cores of the generator and the embedder | 5.1 | |
| Search p50, p99 in ms | 36, 88 | p99 200; **goal 50** |
| Search p99 up to 200, 2,000 and 100,000 chunks, and at 1.2 million | 85, 86, 88, 100 | 200 |
| Search p99 in cold workspaces | 87 | 200 |
| Recall in those four sizes | 0.992, 0.984, 0.982, 0.963 | 0.95; goal 0.98 |
| Write ack p50, p99 in ms | 47, 109 | p99 250; **goal 50** |
| Ack to searchable p50, p99 in ms | 220, 385 | p99 5,000; goal 500 |
| Errors, violations | 0, 0 | 0.01%, 0 |
| Chunks embedded for an edit | 1.06 | 2 |
| Disk bytes for a live chunk, all copies and logs | **5,231** | 4,000 |
| Resident bytes for a live chunk | 6,266 | see [Memory](#memory) |

These runs failed. The three that finished had no violation.

| Edits/s | Commit | Result | Circumstances |
|---|---|---|---|
| 25,000, without pre-touched heaps | `96836ba` | 1.0% errors, search p99 584 ms | One overload of 18 s, with up to 12% steal time and other files being deleted from the disk |
| 25,000 | `ebbd260` | 0.16% errors, search p99 219 ms, ack p99 348 ms | Nearly clean for 213 s, then 6 to 12% steal time. CPU for an edit was as in the passing run |
| 27,000 | `ebbd260` | 10% errors, search p99 527 ms | 3 to 31% steal time. The overload started a split |
| 30,000 | `96836ba` | Stopped after 50 s, with 5.6% of the searches slow or failed | Right after the passing run, with 3 to 4% steal time |

The bulk load ran at 10,600 chunks/s for a server core, against a target of 20,000; [the journal](../vector-write-cpu.md#bulk-import)
shows the limit. It left 3,314 bytes for a chunk. Disk use grows with the write rate of a node, because
[collection has a bandwidth budget](../../server/storage/src/main/java/com/worthwise/storage/blob/package-info.java). The journal shows where [the CPU and the disk space](../roofline.md)
and [a search's time](../search-threads.md) go.

## Node faults at the peak

Nine nodes and the generator on the same machine, at commit `ebbd260`. Each fault lasts 8 s, and its figures include the node's return.
This is one run, without a violation. The two runs before that commit [each missed the vector target by 0.7 s](../degraded-time.md#at-the-peak).

```sh
bin/worthwise bench --faults all --size small --rate 25000 --duration 200s --pre-touch --recall-samples 20
```

| Node | Degraded seconds of searches: paused, killed | Of writes | Failed searches | Target |
|---|---|---|---|---|
| Log | 0.5, 0 | 0.3, 0.2 | 0 | 1 s, and 2 s for writes |
| Text and metadata | 0, 0 | 0, 0 | 0 | 0 |
| Vector | 0, 0 | 0, 0 | 0 | 0 |
| Gateway | 1.1, 1.5 | 0.9, 0.2 | 289 | none |

The log faults ended 2,320 writes with 504. The largest workspace here has 300,000 chunks; [one of 15 million](0.1.0-separate-machines.md#machine-faults)
was degraded for much longer.

## One workspace

One workspace takes 20,000 edits/s and 100 searches/s, after the cluster has split it into three or four shards for each store.
Three runs of 60 s at commit `352c085` on 32 idle cores had no error and no violation. Ack p99 was 84, 79 and 76 ms, search p99 75,
71 and 68 ms, and server CPU 476, 471 and 465 µs for an edit. Higher rates were not tried.

```sh
bin/worthwise bench --nodes all=3 --size 500000 --large-chunk-share 1 --large-traffic-share 1 \
    --searches-per-edit 0.005 --rate 20000 --warmup 90s --duration 60s
```

## Splits and resizing

One run each on 32 otherwise idle cores. None had a wrong answer.

| Run | Result |
|---|---|
| `scenario hot-split --scale 0.085 --pre-touch`, at `4086c40` | Passed: 5.4 million chunks at 2,009 writes/s, search p99 67 ms during the splits, recall 0.982 at 10 and 0.969 at 100, no failed request, and nothing embedded again. Not run without `--pre-touch` |
| `bench --size small --rate 8000` for 3 minutes, with three times `cluster add-node` and then `drain`, at `7ed2067`. Pre-touched heaps of 4 GiB, `storage.memory=2GiB` | From 3 nodes to 6 in 52 s, with each store's bytes within 18% of the mean, and back in 15 s. No failed request; search p99 80 ms, ack p99 81 ms |
| `scenario resize --scale 1 --write-rate 1000`, at `7ed2067` | **Failed**: 125 writes got 429, and search p99 was 2 s. It balanced to 18%. Higher rates [fail too](../placement-by-load.md#resize) |

## Memory

The target is 200 bytes for a chunk beyond 1 GiB for each node, page cache included. At size `small`, three nodes with default
settings **pass within it at 3,000 edits/s**, with 2.7 times the CPU for an edit that they need with ample memory at 6,500. Each node
had a memory cgroup of its own. The nodes, the generator and the embedder shared 12 cores and the one disk of a busy machine.

```sh
benchmarks/limit-memory D 1151 --size small --load-only      # needs the right to create cgroups
benchmarks/limit-memory D 1151 --rate 3000 --warmup 80s --recall-samples 60
```

| Bytes for a chunk | MiB for a node | Edits/s | Run | Server µs for an edit | Search p99 in the slowest size, ms | Ack p99, ms | Errors |
|---|---|---|---|---|---|---|---|
| 200 | 1,151 | 3,000 | 5 minutes, at `832b78f` | 2,189 | 104 | 70 | 0 |
| 200 | 1,151 | 4,000 | 30 s, at `02af6ce` | 2,605 | **1,068** | **1,696** | **2.9%** |
| 1,500 | 1,977 | 6,500 | 30 s, at `02af6ce` | 1,329 | 126 | 117 | 0 |
| 14,000 | 10,000 | 6,500 | 25 s, at `02af6ce` without its changes for small machines | 806 | 64 | 60 | 0 |

Each row is one run. The first had a recall of 0.967 to 0.996 and no violation, and read the disk 22,000 times a second. The bulk load
ran at 40,000 chunks/s under the same limit.

**The result does not extrapolate.** At this size the 1 GiB of each node adds 1,600 bytes for a chunk, and caches the large workspace's
vectors. When those did not fit, the cluster failed at 2,000 edits/s. No larger size was run under the limit.
[The journal](../memory-limit.md) accounts for the memory and the CPU.

## TLS

TLS for clients and between nodes costs 2% to 15% more server CPU. Six alternating runs of 30 s on one 8-core machine:

```sh
bin/worthwise bench --data-dir D --size 300000 --rate 2000 --duration 30s   # D: --nodes all=3, with and without the tls.* settings
```

| | Server µs for an edit | Search p99 in ms | Write ack p99 in ms |
|---|---|---|---|
| Plaintext | 1,870; 2,094; 2,270 | 58; 71; 118 | 53; 74; 120 |
| TLS | 2,045; 2,135; 2,612 | 74; 70; 13,353 | 64; 65; 12,943 |

The third TLS run saturated the machine, and 1.2% of its requests failed. The fake embedder was reached without TLS.

## Other shapes of traffic

One run of 15 s each on 8 cores, with `--nodes all=3`, 60,000 chunks in the page cache and 240 searches/s. None had an error.

| Shape | Edits/s | Search p50, p99 in ms | Write ack p50, p99 in ms |
|---|---|---|---|
| Reference | 1,000 | 16, 29 | 13, 27 |
| Pages of 300 KB | 120 | 14, 27 | 9, 25 |
| `top_k` 200 | 1,000 | 20, 44 | 14, 32 |
| 3,000 principals and 100 readers | 1,000 | 21, 52 | 14, 38 |
| 1,536 dimensions | 1,000 | 18, 39 | 14, 34 |

These runs had shorter lingers than today's defaults, which add about 10 ms to each median under load.
