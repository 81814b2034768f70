# Where the time goes, after the work on an edit's cost

[The first table](where-the-time-goes.md) has the method, the limits and the starting point, and [this entry](collector-at-the-peak.md#questions) the questions.

**The cost did not halve, and no rate passed every rule.** The nearest run had 9,000 edits/s. The cluster no longer collapses: offered 33,000, it served 15,802 for five minutes.

## Method

Two clusters of nine machines with 8 cores and 1,691 MiB for a node, which took about 235 core-hours. **The scale model has the full traffic, but 1.3% of the data.** The first cluster ran release `72dd1221` and intermediate builds.
The second ran `e7822810` with another seed, and six of its machines had an older processor. Each run is single, and the hosts withheld up to 60% of a machine, so only [the alternating runs](../docs/performance.md) compare builds.

The second cluster had `placement.min_free_disk=1GiB`, after its small disks had started moves during the ageing. Its bucket was full for the last four minutes at 9,000, so that run's backup cost too little.
A run at 9,000 in which one of four generators did not start is left out. It had 6,750 edits/s, began with moves of shards, and missed the latency limits.

## The table

Three figures in a cell are the fifth, the eighth and the last machine. Costs are for a served edit with its searches.

| Edits/s offered | 9,000, release | 9,000 | 11,000 | 33,000 | Limit |
|---|---|---|---|---|---|
| Seconds | 34 | 650 | 34, all inside an erasure pass | 300 | |
| Served; errors | 8,519; 6.1% | 8,905; 1.1% | 11,045; 0 | **15,802**; 53% | 95,000 |
| Server µs | 3,548 | 3,297 | 3,757 | **2,560** | 356 |
| Disk reads; KB read; KB written | 10.0; 174; 39 | 11.0; 231; 77 | 12.6; 263; 94 | 9.1; 200; 54 | 7.0; 69; 20 |
| KB between nodes | 8.7 | 11.0 | 10.8 | 10.5 | 5.3 |
| Search p50, p99 in ms | 73, 2,363 with refusals | 39, 177 | 60, 253 | 97, 786 | |
| p99 above 100,000 chunks, with refusals | 2,834 | 239 | 367 | 1,652 | |
| Ack p50, p99 in ms, with refusals | 104, 3,828 | 63, 228 | 101, 332 | 108, 1,269 | |
| Ack to searchable p99 in s | 34 | 0.43 | 0.55 | 4.8 | |
| % of the 72 cores: computing | 35 | 22 | 48 | 40 | |
| In the network threads | 10 | 11 | 11 | 14 | |
| In the tunnel, the embedder, and threads that ended meanwhile | 5 | 17 | 12 | 19 | |
| Idle, waiting for the disk | 3 | 6 | 6 | 4 | |
| Waiting for the host | 20 | 9 | 4 | 6 | |
| Idle otherwise | 27 | 35 | 20 | 17 | |
| % of the time paused by the collector | 3, 12, 20 | 1.2, 1.3, 1.9 | 1.9, 2.2, 3.0 | 2.8, 3.7, 4.1 | |
| Threads waiting for a core | 5, 14, 15 | 2, 3, 5 | 8, 13, 13 | 10, 12, 12 | |
| Why the last were last | More work | A slower machine | More work | More work | |

The import took 333 s with the release and 341 with `d40739b2`, against a limit of 59.

- **At 9,000,** one gateway made nearly all refusals. Its host withheld 29% of the machine, and it took its own slowness for an overload.
- **At 33,000,** no delete or restriction was refused, and the controller logged no node as `down`. 58 s after the end, no replica lagged by 3 s, and the backup by 8. But 19,840 writes timed out, [mostly deletes](bugs/deletes-wait-behind-their-own-limit.md).
- **With that fixed** (`b8a70d2f`), 33,000 were offered for three minutes right after a restart. In the second half, 15,833 were served and one write timed out. But served searches took **5,370 ms** at p99, and 3% of the requests found no free connection. That was not traced. Nothing sheds load on a saturated network thread any more.

## By component

µs for an edit, from async-profiler on all nodes. The rows are cut differently from the first table's. The last column is inside an erasure pass, which also rewrites segments, and has three moves of shards.

| Component | Release, at 9,000 | `fdb37f25`, at 14,000 | `e7822810`, at 11,000 | What each change gains by itself |
|---|---|---|---|---|
| RPC, TLS and polls | 629 | 414 | 492 | [Threads](thread-scheduling.md): no measurable CPU |
| Collector | 410 | 200 | **67** | [Collector](collector-at-the-peak.md) |
| HTTP and the write API | 335 | 278 | 272 | [Gateway](work-of-a-search.md) |
| Log, Raft and feeds | 302 | 234 | 211 | [Late followers](wal-history.md) |
| Vector search | 294 | 228 | 329 | [Guided search](guided-vector-search.md) |
| The gateway's part of a search | 264 | 177 | 159 | [Gateway](work-of-a-search.md) |
| Keyword search | 227 | 161 | 230 | [Postings](postings-allocation.md) |
| Compilers | 197 | 174 | 185 | |
| Writing and merging segments | 186 | 164 | 343 | [Postings](postings-allocation.md) |
| Texts of hits; their metadata | 183; 127 | 153; 117 | 150; 119 | [Rows](storage-row-memory.md) |
| Applying in the stores | 175 | 161 | 153 | |
| Backup | 169 | 65 | 177 | [Journals](backup-journals.md) |
| Preparing a write | 160 | 136 | 126 | [Rows](storage-row-memory.md) |
| Erasure | 92 | 154 | 320 | [Erasure](erasure-cost.md) |
| Embedding and indexes; compactions; the rest | 89; 68; 38 | 76; 61; 29 | 99; 132; 45 | |
| **Sum** | **3,945** | **2,980** | **3,609** | |
| Of that, in the kernel; in RocksDB's point reads | 1,362; 399 | 873; 365 | 1,099; 429 | |

## What stands in the way

1. **The profile is flat.** No component has over 14%. Allocation fell from about 540 KB to 340, which removed the collector's gap but little else. Each loop that became a quarter faster gained about 1% of an edit.
2. **The kernel takes 30%,** for 11 to 17 context switches, 9 to 13 disk reads and the messages. [No scheduling policy changed that](thread-scheduling.md). It takes fewer reads and fewer rounds, so other layouts of rows, texts and segments.
3. **Point reads of RocksDB did not become cheaper on nine machines,** although they did in a replay. A lone get takes 35 to 40 µs without the disk.
4. **The p99 follows the slowest host and the erasure pass,** at half of the cores. A pass is a burst, and nodes that started together run theirs at the same time.
5. **The split of the largest workspace has costs.** Its partition leaves its placement group, and balancing started over ten moves in the next 20 minutes, partly to undo those for disk space. They blocked two nodes' erasure.
