# Where the time goes

## Questions

One machine of 32 cores carries a fifth of the peak under the memory limit, on one disk and without a network. These need the nine machines of the scale model:

1. In the production profile, how far are the import and the traffic from the least CPU, disk and network that they need?
2. Do the machines compute, send, read or wait, and why are the last ones last?
3. Which components have the largest gaps, and what does keyword search cost with its exact bound?

**The import took 454 s against a limit of 59. The cluster served at most 8,959 of the peak's 25,000 edits/s, at 4,633 µs of CPU for an edit against a limit of 356.** No run passed.
In the import the machines waited for the slowest. Under traffic they were busy, and no component has over 13% of the CPU.

## Method

Commit `f5939783`, with nine machines of 8 cores and 1,691 MiB for a node, all up. Four generators and a SeaweedFS bucket had their own machines. It took 76 core-hours.

```sh
RATE=8000 benchmarks/scale-model $HOST $DIRECTORY --profile production --seed 20270110 --warmup 60s --duration 60s --recall-samples 4
```

The rates ran once each, in the order 8,000, 11,000, 25,000 and 6,000, the last three after 10 to 15 s of warm-up. Each machine sampled `/proc` for every thread every 2 s and `/metrics` every 3 s, and logged its safepoints.
All nine nodes recorded [JFR's CPU samples](edit-cost.md#cpu-by-component) every 20 ms, and allocation samples, at 6,000 and 11,000.

**The hosts withheld 11 to 21% of the CPU, and up to 55% on one machine, and the contended machines changed within minutes.** So the rates compare with no other entry.
`c08d8ab1` took [3,723 µs at 8,000 edits/s](nine-machines.md#the-production-profile) on other hosts. Whether the code has become slower is not known: that needs alternating runs.

Two things failed. A first import was abandoned at 41% to replace the three most contended machines, which gained nothing. In the second, a misconfigured bucket refused writes for a minute, and the backup never caught up.

## The table

**The scale model has the full traffic, but 1.3% of the data:** 31 million chunks. Three figures in a cell are the fifth, the eighth and the last of the nine machines. Costs are for a served edit with its searches, or for an imported chunk.

| Phase, or edits/s offered | Import | 6,000 | 8,000 | 11,000 | 25,000 | Limit for an edit |
|---|---|---|---|---|---|---|
| **Time and cost** | | | | | | |
| Seconds | **454; limit 59** | 40 | 60 | 50 | 45 | |
| Served a second; errors | 68,421; 0 | 5,975; 0 | 7,871; 2.0% | **8,959**; 17% | 6,506; 72% | 95,000 |
| Server µs | 326; limit 74 | 4,842 | 4,755 | **4,633** | 5,900 | **356** |
| Disk reads; KB read | 0.2; 8.2 | 13.6; 195 | 14.9; 258 | 16.6; 307 | 16.0; 292 | 7.0; 69 |
| KB written | 9.9; limit 6.5 | 38 | 74 | 38 | 31 | 20 |
| KB between nodes | 2.1; limit 1.8 | 8.6 | 8.5 | 10.7 | 19.2 | 5.3 |
| KB allocated | 77 | 535 | 619 | 540 | 560 | |
| **Half, 90% and the last** | | | | | | |
| Finished after, in s, to within 3. For traffic, from the last request until a node's stores lag under 1 s | 438, 439, 439 | 2, 3, 4 | 2, 2, 3 | 14, 22, 25 | 11, 20, 21 | |
| Search p50, p99 in ms, refusals included | | 60, 270 | 102, 2,050 | 199, 2,687 | 496, 6,062 | |
| The same above 100,000 chunks | | 70, 297 | 486, 2,337 | 358, 2,763 | 342, 4,768 | |
| Ack p50, p99 in ms | | 79, 302 | 106, 522 | 182, 6,640 | 571, 10,011 | |
| Ack to searchable p50, p99 in s | | 0.22, 0.59 | 0.29, 3.2 | 0.56, 31 | 2.4, 33 | |
| **% of the 72 cores.** For the import, until 90% of the chunks | | | | | | |
| Computing | 32 | 34 | 47 | 52 | 44 | |
| Sending and receiving: the network threads with their handlers, and the tunnel | 6 | 13 | 13 | 14 | 18 | |
| Idle, waiting for the disk | 2 | 3 | 3 | 4 | 3 | |
| Waiting for the host to give a core | 17 | 20 | 15 | 11 | 21 | |
| Idle, waiting for requests, other nodes or the collector | 44 | 29 | 22 | 19 | 14 | |
| **By machine** | | | | | | |
| Cores of the node | 2.5, 3.1, 3.3 | 2.9, 4.0, 4.6 | 3.8, 5.0, 5.4 | 4.6, 5.3, 5.4 | 4.3, 4.7, 4.8 | |
| % withheld by the host | 18, 30, 35 | 14, 30, 55 | 9, 27, 32 | 9, 19, 31 | 21, 33, 43 | |
| % of the time at safepoints | 10, 14, 15 | 3, 5, 7 | 6, 12, 21 | 10, 16, 17 | 11, 12, 16 | |
| Threads waiting for a core | 3, 4, 6 | 4, 7, 9 | 8, 13, 16 | 11, 17, 17 | 11, 12, 15 | |
| Threads waiting for the disk | 0.5, 0.7, 1.0 | 1.1, 1.3, 2.3 | 1.7, 2.2, 3.4 | 2.1, 2.7, 5.4 | 2.0, 4.0, 4.1 | |
| Store reads waiting for a worker | 0 | 0.5, 1.0, 1.4 | 1.4, 7.5, 19 | 6, 22, 27 | 6, 14, 22 | |
| MB/s read | 53, 68, 82 | 100, 248, 264 | 207, 263, 442 | 260, 490, 493 | 242, 248, 266 | |
| MB/s sent | 26, 30, 35 | 12, 13, 15 | 17, 21, 27 | 21, 29, 29 | 25, 35, 36 | |
| **Why the last were last** | A slower machine | A slower machine | More work | More work | More work | |

- **The import has no tail, because all nodes advance at the pace of the slowest.** That machine lost 35% to its host and was idle for 19%, and the others for 37 to 65%. The probable link is the limit of 64 requests in flight.
- **At 6,000,** the last machine lost 55% to its host. Every size class has about the same p99.
- **From 8,000, the two nodes with the largest workspace come last.** At 8,000 they used 5.0 and 5.4 cores against a median of 3.8, and had all 12 full collections. One read 29,000 times a second and was paused for 21% of the time.
  A text replica of the other was up to 92 s behind, although neither node led a partition. That run had the first searches of the processes, and the compilers took 156 µs of an edit.
- **Overload feeds itself.** At 11,000, six nodes fell over 48 s behind. A late replica reads its previous rows, and its feed reads the log's, which took 406 µs instead of 20.
  At 25,000, 16% of the requests found no free connection in a generator, and the cluster served 73% of its best rate.

No response broke a guarantee, and no node exited. But **four nodes missed `erasure.max_delay`** of 1,294 s, by up to 743 s, and the backup's lag reached 1,319 s. So the costs of both are too low.
Recall above 100,000 chunks was **0.923** after the peak and 0.952 to 0.978 after the other runs, from 4 samples for each generator. Its cause was not traced.

## The limit

These unit costs were measured in loops on the generators' machines, on the profile's text. A page has 6.6 KB in 8 chunks, and a compressed chunk 463 bytes.

| Operation | µs |
|---|---|
| Send and receive a message; encrypt a KB | 9; 0.45 |
| A batch of direct reads; each read in it; each KB | 25; 3.5; 0.05 |
| Write a KB, in synced writes of 256 KiB; one cache miss | 0.6; 0.24 |
| Chunk and hash a page; compress one; compress a chunk; decompress one | 7; 33; 8.4; 3.3 |
| Analyze a chunk; invert it; merge it | 9; 10; 2.4 |
| A keyword search in memory, of 512; 32,768; 786,432 chunks (`TermRunBenchmark`) | 45; 480; 1,100 |

A machine read 74,000 blocks or 1.9 GB a second, wrote 920 MB/s, and sent 170 MB/s on one connection. The count assumes the peak's batches, today's formats, no cached text and no garbage collection.
An edit has a body of 5.3 KB, 1.4 new chunks, a change of 0.9 KB and 0.24 searches of 20 hits. The last table counts its CPU. Terms marked * are estimates, mostly from [the roofline](roofline.md) and [that of a search](search-path.md#roofline).

| For an edit | Count | Limit | Of a machine at the peak |
|---|---|---|---|
| CPU | The last table | 356 µs | 12% |
| Reads | Texts 3.1, [vectors](vector-extents.md#cache-and-merge-policy) 2.3, postings 1*, the log's row 0.6 | 7.0 | **26%**, so 95,000 edits/s |
| KB read | Vectors 34, texts 13, postings 10*, erasure 7.2, merges 2.7, rows 2.4 | 69 | 10% |
| KB written | The change in 3 WALs and 5 copies 7.2; vectors and postings twice in 2 copies 5.3; erasure 7.2 | 20 | 6% |
| KB between nodes | The change three times 2.7, vectors 1.1, forwarded responses 1.5 | 5.3 | 20%, with responses and the backup |

An imported chunk needs 74 µs: postings 41, embedding 16*, compression 4, writes 4, rows 3*, and 2 each for HTTP, replication and the backup. That is 32 s on 72 cores.
Writing its 6.5 KB takes 24 s, and sending 2.9 KB, the backup included, takes **59 s**.

## Keyword search

With the exact bound, a keyword search takes **1.1 ms of CPU, 7 reads of 174 KB in all, and 300 KB of allocation**, at 6,000 edits/s. That is 275 µs of an edit, or 6%. It takes about 4.6 ms above 100,000 chunks, and 0.7 ms below.
The scan of windows, which the bound changed, is only 58 of the 275 µs. Opening the runs takes 47, disk reads 43 and the filter 43. In memory, 786,432 chunks take 1.1 ms with the bound and 3.0 without.
The former pruning was not timed beside it. Keyword search allocates more than any other component: 21 and 30% on the nodes of the largest workspace, against 12% on the median one.

## The gaps

Ranked by the gap at 11,000 edits/s, in µs for a served edit. The shares are of the Java threads' CPU at that rate. The collector, the compilers and RocksDB's threads are from `/proc`.

| Component | 11,000 | 6,000 | Limit | How the limit is counted | Gap | % of the busiest; median node | KB allocated |
|---|---|---|---|---|---|---|---|
| Garbage collector | 584 | 257 | 0 | | 584 | | |
| Catch-up of late replicas, and pulls of vectors | 406 | 20 | 0 | No replica is late | 406 | 22; 2 | 17 |
| Search: forwarding, RPCs, join and JSON | 387 | 476 | 19 | 0.24 × (5 messages, TLS 14, join 20*) | 368 | 8; 13 | 59 |
| Raft, WAL, feeds and their network threads | 338 | 591 | 20 | Rows 7*, messages 5*, bytes 4, WAL 4 | 318 | 10; 10 | 43 |
| HTTP, TLS and JSON, of clients and the embedder | 342 | 420 | 38 | Edit 23, search 9*, embedder 6* | 304 | 8; 11 | 40 |
| Vector search | 343 | 355 | 65 | 0.24 × 180*, reads 22 | 278 | 16; 9 | 46 |
| Other merges, drains and RocksDB's compactions | 233 | 260 | 6 | 10 KB written | 227 | | 30 |
| Keyword search | 265 | 275 | 49 | 0.24 × (162 over the workspace sizes, reads 41*) | 216 | 9; 7 | 76 |
| Backup | 201 | 231 | 4 | 2 KB* | 197 | 4; 7 | 24 |
| Compilers | 184 | 38 | 0 | | 184 | | |
| Erasure | 194 | 527 | 12 | 7.2 KB read, copied* and written | 182 | 3; 11 | 36 |
| Texts of hits | 196 | 197 | 34 | 0.24 × (20 chunks, 13 reads) | 162 | 3; 8 | 35 |
| Preparing a write: its stored row and delta | 176 | 208 | 16 | Compress 1.4 chunks, 0.6 reads | 160 | 5; 6 | 10 |
| Metadata of hits | 155 | 151 | 3 | 0.24 × 60 cache misses* | 152 | 5; 5 | 4 |
| Writing and merging postings | 123 | 183 | 59 | Analyze 1.4 chunks once; invert, and merge twice, in 2 copies | 64 | 3; 4 | 42 |
| Applying rows in the stores | 74 | 89 | 14 | 6 × 10 cache misses* | 60 | 1; 2 | 23 |
| Embedding and vector indexes | 59 | 43 | 17 | 1.4 × 12* | 42 | 0; 1 | 28 |
| Not attributed: lost samples, pools and timers | 373 | 521 | 0 | | | | 7 |
| **Sum** | **4,633** | **4,842** | **356** | | **4,277** | | **520** |

Halving takes 2,300 µs, which no single row has. These causes cross the rows, and overlap:

| Cause | µs at 11,000 | Evidence |
|---|---|---|
| The kernel | 1,084 | 45 context switches for an edit. Direct reads take 332 µs, which is 20 for each against 3.5 in a batch |
| Threads for the network | 803 | Their limit is under 70. They waited twice as long for a core as they ran |
| `RocksDB.get` | 622 | 523 without catch-up. It is most of the metadata of hits, and of preparing a write |
| Allocation | 584 | 350 of the heap's 512 MiB remain after a collection. The largest sites are `BlobBatchRead.mergeLocations` with 17 KB, and `PackedPostings.reserveElements` and `ListPage.Scan.startPage` with 7 each |
| Backup and erasure | 395 | Both read documents back row by row, and both still fall behind |
| Zstandard | 222 | Its limit is 33. A hit decompresses a block of up to 16 KiB, and a forwarded response is compressed |
