# Figures of release `e4d6857`, and of builds before 0.2.0

These stood in the manual until [0.2.0 ran on separate machines](../nine-machines.md). All used the fake embedder and virtual machines.

## The scale model

[The scale model](../../docs/benchmark.md#the-scale-model) has 16 machines of 8 cores, 56 million chunks, and 1,691 MiB for each node, page cache
included. Settings and JVM options were the defaults. Three more machines generated the load. The network is tunnelled, with a round
trip of 2 ms. One node was killed at the start of the first warm-up, and these runs of 5 minutes followed in order, so the first includes its repair.

```sh
RATE=25000 benchmarks/scale-model $HOST $DIRECTORY --warmup 50s --recall-samples 15   # later runs: --warmup 30s
```

| Edits/s | 25,000 | 25,000 | 25,000 | 30,000 | Limit or target |
|---|---|---|---|---|---|
| Verdict | passing | passing | not passing | not passing | |
| Search p50, p99 in ms | 50, 127 | 48, 130 | 54, **347** | 55, 193 | p99 200 |
| Search p99 above 100,000 chunks | 161 | 168 | 187 | **293** | 200 |
| Search p99 in the worst other class | 126 | 129 | **362** | 174 | 200 |
| Write ack p99 | 134 | 141 | **369** | 187 | 250 |
| Generators' own delay, p99 | 5 | 4 | 29 | 12 | |
| Ack to searchable p99 | 394 | 392 | 476 | 498 | 5,000 |
| Lowest recall | 0.967 | 0.976 | 0.980 | 0.965 | 0.95 |
| Errors | 0 | 0 | 0 | 0.003% | 0.01% |
| Disk bytes for a chunk | 3,869 | 3,739 | 3,770 | 3,795 | 4,000 |
| Server µs for an edit | 2,021 | 2,002 | 2,025 | 1,880 | |
| Disk reads for an edit | **7.0** | **7.3** | **7.6** | 8.0 | 6 at the peak |
| KB read, KB written for an edit | **114, 35** | **116, 42** | **115, 43** | 123, 43 | 90, 20 at the peak |
| Frames, socket writes for an edit | 1.89, 1.74 | 1.90, 1.76 | 1.89, 1.75 | 1.79, 1.61 | 2.5, 2 at the peak |

In the third run, one of the three generators recorded 94% of the slow searches, so its machine is the likely cause.
The import took 220 s until it was searchable, about 255,000 chunks/s. In the last 24 minutes, balancing moved 0.9% of the data.

With every node up, for 150 s after an import, an edit costs 1,962 µs on 16 machines and 1,740 µs on 4 with the same load and data each.
The ratio is 1.13, against a limit of 1.25.

With about 230 replicas on each of three machines of 6 cores, as many as at the full size, a run **failed**: the machines were saturated, with 8% errors,
8.2 reads for an edit and 13,000 file descriptors. It used `shard.max_chunks=170000` and 1,830 MiB, and a build before packed codes.

## Machines for the full size (extrapolated)

For 25,000 edits/s, 6,000 searches/s and 2.5 billion chunks, on machines of 8 cores, 32 GiB and 1 TB, with one down. The target is 16.

| Term | Assumption | Machines |
|---|---|---|
| Traffic | That of the scale model, which has 200 bytes of memory for a chunk but far fewer replicas | 16 |
| Traffic with a workspace of 60 million chunks | Its 480 searches/s at 60 ms add 29 cores, at the scale model's 3.4 for a machine | **25** |
| Disk | 3,869 bytes for a chunk, and disks at most 70% full | 15 |

Neither traffic figure leaves room for twice the peak.

## Failures

One run of the scale model at the peak, with [faults](../../docs/benchmark.md#faults) in one machine. Each row includes that machine's return or repair.
Only the last column counts the requests that were sent to its own gateway.

```sh
benchmarks/scale-model $HOST $DIRECTORY --warmup 40s --duration 560s --recall-samples 5 --faulted-url http://$FAULTED_HOST:7400 \
  --external-faults none=0s,pause=20s,cutoff=135s,power=195s,cpu=290s,destroy=400s   # each fault began 39 s after its time
```

| Fault | Degraded searches in s | Degraded writes in s | Failed or `partial` searches | Failed writes | Own gateway: requests, degraded |
|---|---|---|---|---|---|
| Paused for 40 s | **1.9** | 0.1 | 0 | 110 | 150,602; 868 |
| Cut off for 10 s | 1.0 | 0.2 | 0 | 116 | 98,546; 347 |
| Killed without closing connections, restarted after 10 s | 0.6 | 0.2 | 0 | 109 | 149,915; 1,223 |
| 16 busy loops for 15 s | 0.3 | 0 | 0 | 0 | 207,110; 226 |
| Destroyed, 121 s before the end | **2.4** | 0.2 | **74** | 116 | 86,270; 8,278 |
| Limit | 1 | 2 | 0 | | |

Without a fault, 0.5 to 1.4 s in 100 were degraded. One run of an earlier build repaired a killed node's 13 GB at the peak in 82 s, which is
**160 MB/s** against a target of 320. [The journal](../slow-and-returning-nodes.md) has runs on fewer machines, which degrade for much longer.

## Beside PostgreSQL

[`benchmarks/compare`](../../docs/benchmark.md#peers) ran three servers of each system in turn, on an idle machine of 32 cores. Each run measured 45 s,
so none is a passing run. Worthwise failed no other rule.

```sh
benchmarks/compare --peer postgresql --duration 45s
benchmarks/compare --peer postgresql --duration 45s --memory-limit 1151 --size 2000000 --large-chunk-share 0.024 --rate 4000 --peer-rate 500 --rounds 1
```

| Memory | System | Edits/s | Edits/s for a server core | Search p99 in ms | Disk bytes for a chunk, median |
|---|---|---|---|---|---|
| Ample | Worthwise | 20,000 | 1,531; 1,393; 1,428 | 55; 59; 60 | 5,256 |
| Ample | PostgreSQL with pgvector | 5,000 | 623; 602; 640 | 66; 64; 66 | 9,609 |
| 1,151 MiB | Worthwise | 4,000 | 584 | 40 | 4,209 |
| 1,151 MiB | PostgreSQL with pgvector | 500 | 186 | **294** | 8,845 |

With ample memory the ratio of the medians is **2.3**, against a target of 4. The storage layout favors uncached data, and
[costs CPU when everything is cached](../cached-regression.md). The checker reported one violation in PostgreSQL's second run, which was not examined.

Under the limit the ratio is **3.1**, against a goal of 6. PostgreSQL was not tuned for it, and timed out at 1,000 edits/s with a large
workspace of 15%. That build of Worthwise still built keyword postings in advance.

## One busy workspace

**One workspace has not passed at 30,000 edits/s.** These are three runs at each rate, from a cold start, on three nodes with ample memory on an idle machine of 32 cores. They precede the
[larger share of pending chunks](../one-busy-workspace.md) that addresses the delay, which has not been measured.

```sh
bin/worthwise bench --nodes all=3 --size 500000 --large-chunk-share 1 --large-traffic-share 1 --searches-per-edit 0.005 \
  --rate 30000 --warmup 60s --duration 25s --recall-samples 100
```

| Edits/s | Write ack p99 in ms | Search p99 in ms | Ack to searchable p99 in s | Recall | Errors in % | Server cores |
|---|---|---|---|---|---|---|
| 22,000 | 246; **325**; 212 | 170; 174; 104 | **9.6**; 2.1; 3.2 | 0.970 to 0.973 | 0; **0.17**; 0 | 17 to 18 |
| 30,000 | **427; 490; 346** | 106; 103; 108 | **22; 22; 25** | 0.957 to 0.972 | **1.3; 1.9; 1.2** | 20 to 21 |

## One machine

`bin/worthwise bench --nodes all=3 --size small --rate RATE --recall-samples 40`, with the generator on the same 8 cores and 32 GiB.
One run.

| Edits/s | Verdict | Search p99 in ms: all, largest workspace | Ack p99 in ms | Lowest recall | Disk bytes for a chunk |
|---|---|---|---|---|---|
| 2,500 | passing | 54, 67 | 72 | 0.981 | **4,470** |

## Earlier releases at 60 million chunks

`benchmarks/large-workspace` ran both scenarios below with `--scale 1 --paragraph-bytes 400 --pre-touch`: 60.3 million chunks of 768 dimensions,
with short texts to fit the disks. [The journal](../divided-workspace.md) has every run and a profile. The builds predate packed
codes, and built postings for every workspace.

**`large-search` fails.** Ten vector nodes of 4 cores held five shards twice. Each had 3,324 MiB, which is 1 GiB and 200 bytes for a chunk,
with `vector.index_cache_size=2400MiB`, `storage.memory=356MiB` and `-Xmx560m`. The defaults of that build did not fit the index.
Three log nodes and three text nodes had 1 GiB each. The text nodes were saturated by building postings, which adds to the latencies.

| Searches/s, edits/s | Failed searches | Search p50, p99 in ms | Edit p99 in ms | Vector nodes' CPU for a search | Disk reads for a search |
|---|---|---|---|---|---|
| 192, 800 | **2 of 11,461** | 102, **372** | 48 | **60 ms**; the target is 15 | 548 |
| 480, 2,000 | **49%** | 456, **1,187** | 63 | | |

A search reads 1.16 million sign codes and 265 full codes. Recall is 0.959 at `top_k` 10 and 50. The index takes 193 bytes for a chunk.
After a restart, 12 million chunks load in about 3 minutes, without training or assigning.

**`hot-split` met its limits under traffic, and was stopped before its recall check and audit.** It had 16 vector and 4 text nodes of 4 cores and
3 log nodes of 6, with ample memory. During the second split, the machine that owned the shard's embedding was destroyed, and the text nodes
were restarted in pairs with a newer build.

| Writes/s for 34 minutes | Failed writes | Search p99 during splits | Failed, partial searches of 503,000 | A round of splits | Chunks written, embedded |
|---|---|---|---|---|---|
| 2,001 | 0 | 123 ms | 174, 489 | 240 to 388 s | 76.0, 66.6 million |

Exact searches never changed, and a last split without writes embedded nothing. Beside the import, the p99 of 10 s reached **627 ms**.
On 8 cores of a busy machine, `hot-split` **fails** at its default scale: two runs had 270 and 3,334 refused writes, nearly all before the first
round of splits, and a search p99 of 2 s.

**On one machine, `hot-split` ran to the end of its audit and `verify` at 60.9 million chunks.** This was one run of 70 minutes, with the correctness fixes up to `fd7a325b`, and
with short texts and 16 dimensions. Its 11 nodes shared 32 cores and 125 GiB with other work, at load averages of up to 240.

```sh
bin/worthwise scenario hot-split --scale 1 --write-rate 2000 --paragraph-bytes 40 --dimensions 16 --kill-during-split --no-latency-limits \
  --set node.memory=12GiB --set storage.memory=1500MiB --set vector.index_cache_size=6GiB
```

| Writes/s | Failed writes | Lost, orphaned or mismatched documents of 8.1 million | Recall at `top_k` 10 | Search p99 during splits | Searches of 937,000: complete, partial, 429, 503 |
|---|---|---|---|---|---|
| 1,999 | 0 | 0 | 0.982 | **1,539 ms** | 4%, **32%**, **62%**, **3%** |

A vector node was killed during the second of four rounds of splits. All 961 exact searches of untouched pages had the same hits, without a duplicate. The machine could not carry
the search rate, so the run shows nothing about search capacity. Without the larger index cache, a run stopped at 45 million chunks, because its exact searches stayed partial.

## Scenarios

`bin/worthwise scenario NAME --scale 1`, one run each, without a violation. "Three machines" have 2 cores and 8 GiB each, and a fourth runs the
load and the embedder. "One machine" has 8 cores and 32 GiB for the default cluster of 11 nodes.

| Scenario | On | Operations | Result |
|---|---|---|---|
| `delete-during-backlog` | Three machines | 895,337 | 5,025,000 chunks and a stall of 1,806 s. The deletion took 33 ms and cancelled 2,575,316 pending chunks. Replica files fell from 14.0 GB to 0.28 GB |
| `pause-and-replay` | One machine | 73,755 | 100 old batches were fenced in each store, and 318 late embedding results were discarded. 1.5% of the writes got 429 |
| `fair-import` | One machine | 278,228 | A million chunks took 324 s. Other workspaces' edits were searchable after 1.1 s at p50 and 2.3 s at p99, and 0.4% got 429 |
| `random-faults --external-faults --duration 9m`, at the default scale | Three machines | 395,875 | All three lost power together four times, during splits and compactions, and no acknowledged write was lost. They were overloaded, and acknowledged 41% of the writes |

## SciFact

With its own labels, 300 queries and all-MiniLM-L6-v2, `RelevanceTest -DscifactDirectory=DIRECTORY` gave an nDCG@10 of 0.621 for `vector`, 0.693 for `keyword` and 0.737 for `hybrid`.
