# One busy workspace, and a node with 15 million chunks

## 30,000 edits/s

**Problem.** One workspace served 24,000 of 30,000 edits/s, and its edits became searchable after 27 s. The text replica's loop was the suspect.

Six runs at `4d6e4fb7`, on an idle machine of 32 cores, sampled the lag of each shard. [Performance](runs/e4d6857.md#one-busy-workspace) has their figures, and [the recall](reduced-scans.md#recall-from-ten-samples) was a sampling error.

| Store | At 30,000 edits/s |
|---|---|
| Text | Its loop reached 70% of a core, and it was split in three within 25 s. Its lag then stayed below 0.5 s |
| Vector | Never split. From about 35 s on its lag grew by a second in each second, with 5 to 6 cores idle. The embedder used 0.59 cores, against 0.76 at 22,000 edits/s in three shards |

At 22,000 edits/s, the one run in which the vector shard stayed whole had the same lag. The two that split it for balance had none.

**The probable cause, from reading the code:** a workspace could keep 8,192 pending chunks in memory. That is 0.3 s of its chunks, and those held for coalescing count too. Once it spills, each chunk needs its text from the log, in
four requests of 64 documents. The planner then takes the backlog for an import, and does not split the shard.

The share is now 65,536 chunks, a node keeps up to 524,288 within the same 5% of its heap, and a request has 256 documents. A simulated workspace with 20,000 pending chunks fetched 1,476 documents before and none after.
**The run was not repeated.** The write p99 of 350 to 490 ms, with timeouts at p99.9, was not examined.

## Measured again

The same command on 32 cores, with a cluster from `cluster start`. Each row is one run, but the first has three. **None passed.** Runs with a profile or metrics paid for those.

| Commit | Variation | Edits/s | Write ack p50, p99 in ms | Searchable p99 in s | Writes with 429 |
|---|---|---|---|---|---|
| `5fabbf0b` | | 22,790; 26,683; 20,820 | 164 to 234, 1,642 to 2,445 | 4.5; 4.6; 10.6 | 44,394; 47,405; 87,285 |
| `386200c0` | | 18,827 | 141, 2,615 | 11.5 | 185,375 |
| | `shard.max_busy_percent=35` | 24,910 | 342, 608 | 1.2 | 0 |
| | The same without coalescing | 22,956 | 378, 588 | 1.4 | 0 |
| With both fixes below | Four generator threads | 24,697 | 329, 685 | 3.0 | 0 |
| | The same with `shard.max_busy_percent=35` | 26,899 | 287, 515 | 1.7 | 0 |
| `bef381cc`, which has them | 24 unapplied entries instead of 8, on a contended host | 24,336 | 264, 646 | 6.7 | 2,409 |

The larger share ended the fetches from the log, but the vector lag still grew by a second in each second, with a steady 80,000 chunks pending. A chunk that replaces a pending one inherits its age and
goes to the end of the queue, so behind a long queue the hottest chunks are never embedded. Two defects were fixed together, so neither has a figure of its own:

- Every commit scanned all resident documents for the oldest age. That was 26% of the vector loop under the backlog. `ResidentAges` keeps two heaps instead.
- The coalescer passed one revision in each interval. If the next save cancelled it in flight, that save was held for another interval. The lag was 3 to 9 s with coalescing and at most 1 s without. Such a save now passes.

**What remains.** With default settings the shards split 30 to 70 s after the load begins, because the slower average of a loop must pass 70%. After the splits one partition acknowledges 23,000 to 27,000 writes/s, and
the generator runs out of connections. The time is spent in the server, with a mean of 240 to 270 ms for a put. Entries were full at 318 operations, a WAL sync took 11 to 14 ms, and the leader's commit threads used half a core.
A deeper pipeline did not help in its one run, so the limit was not found. No node exited.

## 400 bytes for a chunk

One vector node of 5,722 MiB imported 15 million chunks of narrow text in 2.3 million pages. Its indexes may take 317 bytes for a chunk outside the heap. After the last rebuild they took 221 without the first residual plane, which needs 106 and was evicted.
After a restart they took 305 with it. The difference was holes between the lists.

| Option | Verdict |
|---|---|
| A smaller heap or overhead | The process then had 5.6 of its 6.0 GB resident |
| Fewer secondary postings | Not tried. It needs a new fit of the stop rule |
| **Move the lists to new regions in the order of their addresses** | Chosen. It needs two more regions, and runs when a twelfth is holes. Only unit tests have measured it |

The checkpoint of that index lacked the plane, so each restart had to fill it again. A filled plane now makes a checkpoint due.

## A restart

That node served after 40 and 43 s, on a busy machine with a cold disk.

| Step | s | Limit |
|---|---|---|
| Start, codebook | 2 to 4 | |
| Documents | 22 | One cursor that waited for the disk, alternating with one thread that inserts |
| Lists and plane, 4 GB | 17 | The disk gave at most 500 MB/s, and other work took most cores |

The documents are now read and parsed in eight key ranges at a time. With 2.5 million pages of one chunk, alternating restarts took 16.5 and 14.4 s against 23.0 and 18.0, at load averages of 110 to 123. The restart with 15 million chunks was not repeated.

A third restart found no checkpoint, and had encoded a fifth of the vectors after 110 s. An erasure pass had probably deleted it. **That window remains,** as does the one during a rebuild.
