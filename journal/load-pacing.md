# Batching by load, and what is left in a search

## Problem

Near capacity an edit with its 0.24 searches took 1,640 µs against a target of 720 ([the cost of an edit](edit-cost.md)). Searches and the runtime under
all requests were about 750 of that, with a budget of 330. **That budget is missed by far.** This page has the profile, what was changed, and why the rest was not.

## Profile

Three nodes under `benchmarks/limit-memory`, 1.3 million chunks, 1,500 edits/s, on six cores of a machine at a load average of 60 to 90. async-profiler with kernel
stacks, one run. The total was 2,640 µs, of which the compilers still took 330, so the figures are about 1.4 times those of an idle machine.

| µs for an edit | Profile | Of which | [Limit](search-path.md#roofline) |
|---|---|---|---|
| Vector search | 179 | Reads and checksums 35, cached records 26, liveness and filter 17, sign distances 20, opening the workspace 13 | 45 |
| Texts of hits | 130 | Reads 36, RocksDB 26, decompression 35 | 65 |
| Metadata of hits | 69 | RocksDB 54 | 6 |
| Join, JSON and compression on workers | 87 | Starting the three reads 37 | 20 |
| Search thread | 184 | Embedder call 27, starting the scan 21, forwarding and version checks 57, polls 24 | 20 |
| HTTP threads, for edits too | 358 | Handling a put 87, writing responses 49, polls 32, decoding requests 25 | 65 |

An edit allocated 339 KB and caused 13 context switches. Apart from the scheduler and Zstandard, no leaf had over 2%. The same scan takes 95 to 105 µs in
`TrafficBenchmark`, which runs little other code, and 75 to 80 there with every section cached. So a larger cache cannot remove most of it.

## Which delays save CPU

One cluster switched among these settings in random order, under the same conditions. The figures are medians of 11 windows of 1.3 s for the threads that serve requests,
with a standard error of 60 to 100 µs. Only the switches are resolved well.

| Setting | µs for an edit | Context switches | Search thread, µs |
|---|---|---|---|
| As before | 1,809 | 12.8 | 118 |
| Overload probe every 25 ms instead of 5, and local timeouts every 50 instead of 10 | 1,814 | 13.2 | 120 |
| One running call to the query embedder instead of four | 1,788 | 14.2 | 122 |
| Search and commit threads poll every 2 ms | 1,735 | 13.3 | 132 |
| HTTP and search threads and the timer every 5 ms, commit threads every 2.5 | 1,569 | 10.5 | 130 |
| A task may wait 4 ms for a busy thread instead of 0.75 | 1,699 | 13.4 | 130 |
| All of these | 1,723 | 9.9 | 129 |
| All, with write rounds of 80 ms and commit polls of 5 | 1,633 | 9.2 | 125 |

`LoadPacer` applies the longer polls, timer steps and waits as the node's own CPU utilization rises from 45% to 60%. The machine's utilization would delay a
node that has nothing to batch. The search thread and the query embedder are left alone, because delaying them saved nothing. The slower probe cut the
search thread's switches from 0.61 to 0.43. A first version that always waited 50 ms detected an overload too late, so the probe is slow only while it is punctual.

## Other changes

| Change | Gain by itself |
|---|---|
| Huge pages from 1,152 MiB instead of 1,400 | One node of three had them, in one run. Its HTTP handling, responses and log applies took 10% less than another node's, against 3%, 13% and -3% without them. It had 56 MB more resident. Larger nodes already had them |
| The second plane rejects a cached vector before its record is decoded | `TrafficBenchmark DIRECTORY 400000 100 6`, last three rounds: 109, 108, 93 µs before and 102, 102, 88 after. With everything cached 82, 78, 81 and 76, 74, 74. Reads are equal, and recall was 1.000 in both |
| A hybrid search reuses exact scores as estimates | Not measured. Its estimates had taken 43 of the scan's 184 µs in the production profile |

## On an idle machine

`7e738fcf` with the pinned commands of [the cost of an edit](edit-cost.md#measurements), but 45 s of warm-up and 15 s measured. The runs alternated on the same ageing data.
"Off" is `network.busy_poll_interval=0ms` with `-XX:-UseTransparentHugePages`, so the two are not measured apart. No run had errors or violations.

| | Off, 5,000 edits/s | Default, 5,000 | Default, 2,500 (one run) |
|---|---|---|---|
| µs for an edit | 1,503; 1,593; 1,674 | 1,414; 1,434; **1,808** | 1,633 |
| Reads | 4.9; 5.6; 5.9 | 5.3; 5.6; 6.1 | 5.9 |
| KB read | 87; 112; 111 | 105; 109; 110 | 109 |
| Search p50/p99, ms | 22/54; 23/52; 24/129 | 24/52; 25/53; 30/116 | 17/30 |
| Ack p50/p99, ms | 36/72; 43/79; 44/105 | 49/85; 53/91; 67/121 | 17/34 |

Two pairs gained 6% and 10%, and the third lost 8%. The cause of that run is not established. The host made its CPUs wait five times as long, but it also ran longer.
Near capacity the median ack is 10 to 22 ms slower. The best runs are still twice the target of 720 µs, and the reads still rise with age.

## Not built

| Idea | Reason |
|---|---|
| The parallel collector without compact headers | On one node of three: no difference in the mutator, and twice the collector's time |
| Searches that advance in step and share their disk batches | About 3.5 batches of 50 µs for a search bound the gain at 42 µs for an edit, and it needs several searches at once |
| A read index during the embedding, and the version check on the local log replica | An estimated 15 µs. The read index is still a call |
| Fewer bytes for a scan | A workspace's traffic is proportional to its size, and the cache holds about a tenth of the codes. Planes for smaller extents [trade bytes for reads](vector-segment-bytes.md), and both are over their targets. A summary for each page would fit the cache, but its recall on real embeddings is unknown |
| A search as one method without futures | It bounds the gain at the 37 and 21 µs above, and would repeat the failover, epoch and admission rules |
