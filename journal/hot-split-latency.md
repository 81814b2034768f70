# Search latency during splits

## Problem

`hot-split --scale 0.085` was correct, but its search p99 during splits was 1,518 ms against a limit of 200. It had never
been profiled. The first suspects were unclustered codes and the index's lock.

## Method

A temporary build logged each search at the client, each slow shard read at the gateway, and the wall and CPU time of
each scan. These were merged with the garbage collection logs and the idle time into one timeline, beside CPU and wall
profiles of the third split. Every figure is from one run, on pinned cores of a shared machine. The index, the planner and
the storage changed between the runs too, so the profiles say more about each fix than the percentiles do.

| Build | Cores | Scale | Writes/s | Full codes fit | p50 | p99 |
|---|---|---|---|---|---|---|
| `f631ead` | 12 | 0.025 | 2,000 | yes | 819 | 2,949 |
| `8add6c8` | 12 | 0.025 | 2,000 | no | 203 | 1,492 |
| With the client's burst limit | 12 | 0.03 | 800 | no | 51 | 608 |
| `4ae1d26` | 12 | 0.03 | 1,000 | no | 44 | 478 |
| `4757804`, fewer clustering threads, `MaxGCPauseMillis=20` | 12 | 0.03 | 1,000 | no | 56 | 1,088 |
| With two clusters for each entry | 24 | 0.085 | 2,000 | no | 59 | 732 |
| The same with `-Xms3g -XX:+AlwaysPreTouch` | 24 | 0.085 | 2,000 | no | 45 | 404 |
| `c071e0b`, pre-touched heaps that grow from `-Xms2g` | 12 | 0.03 | 1,000 | yes | 44 | 2,077 |

Twelve cores were saturated whenever a split began.

## Causes

**Filtered exact searches read every vector.** The scenario's reference search matches 100 pages. Its result never fills,
so the scan read each vector, key and document row: 1.65 cores, against 0.93 for all 230 other searches a second. Reading
the documents first took 0.31. The gateway also hedged each such scan after 120 ms, which doubled it.

**The load generator stalled itself.** Searches completed in bursts a second apart, with idle servers in between. No
search was sent during those gaps either. After a pause, the generator sent all overdue writes in one task of its only
loop, which was 78% busy, and the responses waited behind it. It now sends at most 32 in a task, and caches paragraphs
(52% busy). The requests and their rates are unchanged.

**Collections were page faults.** Pauses of 300 to 1,200 ms looked like the cost of one array for each full code. Packing
the codes into pages did not remove them. The log had the answer: `User=0.01s Sys=0.82s`. This virtual machine needs over
a second for each gigabyte that it touches first, and G1 evacuates into untouched regions. A pause goal of 20 ms made it
worse, with many more pauses of 100 ms. The heap no longer shrinks. With pre-touched heaps, no node paused for over 72 ms
after the first 40 s. That takes 30% of the memory at start, so it is the option `--pre-touch` and not the default. The
initial heap must suffice: growing a pre-touched heap paused the generator for 3.7 and 7.6 s in the last two runs, so the option fixes every size.

**Reranking from the database.** Without full codes, reads by key were 58% of a search, and each shard repeats them. A
memtable filter removed the quarter of that which probed memtables. At scale 0.085 the sign codes filled most of the cache
of a 3.4 GB heap, and eight shards took 9 cores at the last split. That was the only part of the pre-touched run at that scale with a p99 above
220 ms. A local cluster now gives its vector nodes the heap that the other roles do not need.

## Wrong guesses

- The lock: 5% of the searches' wall time at the start of a split, with the changes of `8add6c8`. It was not measured before.
- Unclustered codes: 12% of the CPU of index searches in the first profile.
- The copies: 0.6 cores for all three stores, already throttled.

## Found by reading, and not measured alone

| Defect | Change |
|---|---|
| All scans shared one queue, so a large workspace delayed and expired the searches of small ones | A queue and a pool for each `ReadCost` |
| An index was dropped when 262,144 changes queued during its load, which an import can cause every time | It loads in steps |
| A retired replica kept its index for 20 s, while its successors needed the memory | It releases it at once |
| Shards whose full codes did not all fit evicted each other in turn | Only idle codes are replaced |
| Filling full codes took the write lock | It takes the read lock |
| A split needs the sign codes twice, and a refused index was retried after 30 s | They may take 60% of the heap, and load when they fit |

## Not built

- A score threshold that the shards share, so that a shard does not rerank candidates that cannot reach the result.
- Copying clusters to the targets of a split. Each target clusters from nothing, which took about a core here.
- A lower scheduling priority for clustering and compaction.

A delay of one load window before the planner splits a fresh shard for even data was tried, because those splits ran into
the next import. Three cases of `PlannerPropertyTest` failed with it, and it was dropped.

## Result

At `00993c6`, on 32 idle cores and with `--pre-touch`, scale 0.085 passed with a search p99 of 64 ms and a recall of 0.964.
A second run, at `4086c40`, passed with 67 ms.
