# Searching and splitting a divided workspace

## Problem

A workspace in N vector shards cost N times one shard, the planner gave 60 million chunks 28 shards, and `hot-split` had never passed
at its size. The runs below used separate machines with vector nodes of 4 cores, and are single runs.

## Reranks

A shard does not know the workspace's k-th best score, so it scored every full code that could reach its own results.

| Option | Verdict |
|---|---|
| Ask each shard for fewer candidates | Already done. The codes within the error margin hardly depend on the count |
| Estimate the global threshold from the shard's share | Not built: it fails when the hits cluster in one page |
| Keep the shortlist at the shard for a second call | Not built: state that a hedge or a cut-over loses |
| **Return handles and upper bounds, and score those above the global k-th score** | Chosen. Handles are valid at every replica |

In `DividedWorkspaceSimulationTest` one shard scores 1,144 full codes for a search at recall 1.000. Six scored 1,844 at 0.999, and now 1,014
at 0.996. The price is one more round trip, which a shard with under 12 further candidates skips.

## Scans

The scan is bound by memory, at 12 to 15 ns for a code on an idle machine. For a global recall of 0.96, a shard of 5 million chunks reads about 150,000 codes
and one of 15 million 220,000. With the 32,767 lists of a codebook for the whole workspace, the smaller shard reads 90,000, but in
shorter lists and for equal CPU. So no shared codebook was built, and the planner keeps the shards few instead.

| Planner | Vector shards |
|---|---|
| Before: 60 million chunks on 12 modelled nodes | 24 to 28 |
| Before: real, 8 nodes, after 3.4 million chunks | 11. Loops starved of CPU looked saturated |
| One replica of the workspace for each node: modelled, 12 nodes | 6 |
| The same: real, 16 nodes, 30 million chunks | 13. The first split had 7 parts, and balancing then divided unequal shards |

The first split of a fast-growing workspace is therefore rounded up to the limit. Text and metadata got the same limit after an import
left 12 shards of each on four nodes.

## Loads

| What to store | Bytes for a chunk | Verdict |
|---|---|---|
| Only the codebook | 0 | Before. A load searches every vector's centroids |
| The lists | 170 | 9% more disk for the whole cluster, and a format that follows every change of the index |
| **The two centroid IDs, with a hash of the handle** | 12 | Chosen. A load takes about 15 µs for a chunk, against 42 for a build |

A hash of 32 bits would put about one chunk in 500,000 into a wrong list, where no search finds it. A fetched codebook used not to be
stored, since two nodes' erasure intervals would add up. It now carries the time at which its training vectors were intact.

## Why `hot-split` failed

| Symptom | Cause | Change |
|---|---|---|
| Most searches failed in the first 55 s, on any cluster | Scans of the write buffer starved the first load of the index, which the import outran | A frequently scanned workspace is indexed from 6,000 chunks |
| 2,250 writes refused | The log's window engaged only after the import had built seconds of backlog | [Imports are paced](overload.md) |
| 14% of the vector nodes' CPU | Exact searches with a filter scanned every document | They use the postings |
| A split of 4.4 million chunks took over 110 s | Every cursor sorted the source's whole write buffer | A snapshot is sorted where it is read |
| The audit of 15 million chunks had not finished after 2 minutes | One cursor for each store | Cursors inside workspaces |

The early index alone took the first minute from about 8,400 failed searches and 505 refused writes to under 50 and none. That build also
had faster index kernels. A wrong guess was that the constant 55 s were the compiler's: its queue was nearly empty.

## Runs of `hot-split`

| Run | Result |
|---|---|
| Scale 0.25, 8 vector nodes, before these changes | 2,250 writes refused, p99 477 ms, recall 0.960 and 0.967. Stopped in the audit |
| Default scale, one machine of 8 cores, 1,000 writes/s | Failed twice, the second time with about 25,000 refused writes. Thirteen cold JVMs saturate the machine |
| Scale 1, first attempt | 505 writes refused in the first minute. A machine destroyed at 30 million chunks failed 36 searches and no write. Stopped there |
| Second and third | No write refused. A text split on 2 cores raised the p99 to 770 ms, so row copies may now slow to 16 MiB/s. `CodeList.getSuffixStart` read an uninitialized posting. Stopped early |
| Fourth | Cold gateways of 4 cores refused 413 writes in 20 s. Stopped |
| Fifth, with gateways of 6 cores | [No failed write, p99 123 ms](runs/e4d6857.md#earlier-releases-at-60-million-chunks), 16 vector shards. Of the failed searches, 144 were in the first 2 minutes and 29 at the destroyed machine, whose split was aborted and repeated after the repair. Text cut-overs waited minutes for postings until the text nodes got the fix. Stopped before recall and the audit |
| Default scale, one machine, after all changes, with eager postings | 40,085 writes refused in 97 s, with no idle CPU. Stopped. The previous release refused 504 in a whole run, on another machine |
| The same with `--nodes all=3 --write-rate 500` | 3 writes refused, p99 466 ms, recall 0.987 and 0.983, and an audit without a difference |

## Runs of `large-search`

All used one import of 60.3 million chunks, before vector codes were packed. The last four ran under the memory limit.

| Run | Searches/s | Failed | p99 in ms | Vector nodes' CPU for a search |
|---|---|---|---|---|
| Right after the import, during rebuilds. The only one that measured recall | 480 | 35% | 795 | |
| After a restart | 480 | 47% | 1,246 | |
| The same | 192 | 0 | 303 | 69 ms |
| With pruning by half codes, 100 MiB more `storage.memory`, and `hugetlb=1` with one malloc arena | 480 | 49% | 1,187 | |
| The same | 192 | 2 searches | 372 | 60 ms |

The index benchmark takes 4.5 to 7 ms for a shard. The profile of the third run explains the 69:

| Share | Work | Next step |
|---|---|---|
| 37% | Scanning lists, at 21 ns for a code. Over half of it waits for memory | The lists have no huge pages on a node that trims malloc. `hugetlb=1` gave them to under 300 of 2,300 MB, so they need an allocator of their own |
| 33% | Reading 269 full codes with about 550 disk reads. The block cache had 70 MB | Keep the location of a code in the index, or its extent's directory in memory |
| 8% | Garbage collection in a heap of 560 MiB | |
| 8% | Ranking five codebooks | This is all that scoring one codebook once could save |

At 480 searches/s the vector nodes used only 21 of 40 cores, and both they and the text nodes refused reads. Scans may use three quarters of
a node's cores, every search needs the slowest pair of machines, and the text nodes spent most of their 9 cores on postings. No run separated
these causes. The log and gateways added about 10 ms to a search, edits included; the text nodes' share is unknown.

A verification of this workspace finished the vector and metadata stores in about 6 minutes. The text store had not finished after 30, with
one cursor for each shard of 20 million chunks, at background priority on saturated nodes.

Recall after half of the pages got new topics was measured only at 600,000 chunks: 0.961 and 0.970 at `top_k` 10 and 50, after 0.963.
That run failed its latency limits, because no index was ready during its 12 s of traffic.
