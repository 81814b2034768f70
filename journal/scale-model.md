# Steering by the scale model

## Problem

Release 0.1.0 was tuned on three nodes with everything cached. On 16 machines with 200 bytes of memory for a chunk it carried about
5,000 edits/s. The redesign was steered by local counts, and this entry records what the real machines showed at each step.
[Performance](../docs/performance.md) has the method and the final runs.

## Runs

Each is one run of 50 to 120 s at 25,000 edits/s, with a profiler on up to four nodes. They include several changes at once; the
other entries have the gain of each by itself. None had a wrong answer, and none passed.

| | Commit | State | µs for an edit | Reads, KB read | KB written | Frames | Search p99, ms | Errors |
|---|---|---|---|---|---|---|---|---|
| 1 | `c974537` | Extents, placement groups, no reads before writes | 2,221 | 6.2, 120 | 24.6 | 3.17 | 1,330 | 1.5% |
| 2 | `76c5fa4` | Writes batched by node. One machine down, and the largest workspace idle | 2,318 | 6.9, 118 | 24.7 | 2.21 | 278 | 0.08% |
| 3 | `a2f268f` | Residual index, one machine down | 2,564 | 8.3, 154 | 26.5 | 2.53 | 484 | 0.04% |
| 4 | `f1de2db` | Kernel AIO, a new load, one machine lost during it | 2,104 | 8.9, 93 | 26.3 | 2.35 | 2,074 | 8.5% |

Before any of this, at 5,800 edits/s, RocksDB's reads were 50% of the CPU: 31% by key and 18% in cursors.

1. The old index needed the heap, so large workspaces were scanned from disk and saturated their nodes.
2. A node allocated 600 MB/s, 36% of it for the buffers and copies of vector scans. They are reused now.
3. `posix_fadvise` and the read after it took 11.5% of the CPU. In run 4, AIO took 5.3%. Disk use reached 4,109 bytes for a chunk, and
   about 4,400 in a further run that did not finish, so blob files and extents are now collected earlier, at the cost of writes.
4. Most nodes were at 30 to 50% CPU. The two with the 1.3-million-chunk workspace read the disk 32,000 and 41,000 times a second,
   which is its limit, and the split by load had to copy from those two. It did not finish before the traffic ended. Such a
   shard is now split when its import ends.

## From half of the peak to the peak

Four consecutive runs of 5 minutes shortly before `dc7c44bc`, with one node down:

| Edits/s | 25,000 | 15,000 | 12,500 | 12,500 | Limit or target |
|---|---|---|---|---|---|
| Verdict | not passing | not passing | passing | passing | |
| Search p50, p99 in ms | 68, **306** | 46, 132 | 41, 100 | 43, 119 | p99 200 |
| Search p99 above 100,000 chunks | **562** | **211** | 163 | 185 | 200 |
| Search p99 in the worst other class | **273** | 128 | 98 | 116 | 200 |
| Write ack p99 | **290** | 128 | 92 | 120 | 250 |
| Ack to searchable p99 | 700 | 383 | 341 | 382 | 5,000 |
| Lowest recall | 0.971 | 0.971 | 0.969 | 0.976 | 0.95 |
| Errors | **0.024%** | 0.0002% | 0 | 0.001% | 0.01% |
| Disk bytes for a chunk | 3,737 | 3,771 | 3,807 | 3,818 | 4,000 |
| Server µs for an edit | 2,272 | 2,651 | 2,850 | 3,012 | |
| Disk reads for an edit | **10.9** | 11.8 | 12.2 | 10.9 | 6 at the peak |
| KB read, KB written for an edit | **142, 44** | 148, 51 | 150, 52 | 156, 57 | 90, 20 at the peak |
| Frames, socket writes for an edit | 2.24, 1.95 | 2.93, 2.80 | 3.19, 3.08 | 3.29, 3.16 | 2.5, 2 at the peak |

| | Commit | State | µs for an edit | Reads, KB read, KB written | Search p99: all, largest class |
|---|---|---|---|---|---|
| 5 | `dc7c44bc` | A node lost after 34 s, and repaired by rows | 2,548 | 9.1, 134, 40 | 487, 1,418 |
| 6 | `59f492f3` | Residual planes, global reranks, file copies, collector options. A node killed after 79 s | 1,947 | 6.9, 110, 30 | 128, 189 |
| 7 | the same | 36,000 edits/s: 4.2% errors | 1,934 | 8.4, 153, 45 | 2,009, 2,087 |
| 8 | `2279d55c` | Packed codes, and keyword postings for every larger workspace | 2,288 | 7.7, 117, 33 | 212, 622 |
| 9 | the same | The next 5 minutes | 2,254 | 7.9, 123, 43 | 154, 204 |
| 10 | `a554a258` | Postings on demand; planes that outrank cached sections; repairs that keep placement groups | 2,021 | 7.0, 114, 35 | 127, 161 |

5. Before the loss 0.2% of the searches were slow, and during the repair 20%. So the repair, not the steady state, had failed the peak.
6. After the repair, six balancing copies separated text from its vectors. Data may now be twice as uneven while a node is lost.
8. Postings took 14% of the CPU although nothing searched them. A moved hot shard lacked a plane and read 33,000 full codes a second.
   The hot workspace's text shards made the replica counts uneven, so two of four repairs sent each store to another node.
   Those three fixes were not measured apart.

## Why not 50,000

At 36,000 edits/s most machines were 70 to 85% busy, the tunnel and the embedder included, and two read 500 MB/s. Queued requests then survive
young collections, which raised the collector from 0.07 to as much as 0.5 cores.

The shares are from four nodes of run 9 without the postings, scaled to 2,000 µs. The limits are estimates: those of [the cached roofline](roofline.md),
5 µs for each of 3.5 batched reads, and 20 µs and a wake-up of 35 for each of 1.8 socket writes.

| Part | Share | µs for an edit | Limit | What is left to try |
|---|---|---|---|---|
| Network threads | 23% | 450 | 160 | Compress pages at the gateway: 10 of 16 KB between nodes are raw text and JSON |
| Event loops | 14% | 270 | 25 | Fewer rows for an edit |
| Text and metadata of hits | 16% | 310 | 35 | RocksDB reads missing blocks one at a time, at 35 µs instead of 5, and a hit decompresses a whole block |
| Scans of extents | 11% | 210 | 30 | They also read 67 of the 115 KB, and more as edits spread a workspace over segments |
| Flushes, compaction, collection | 9% | 170 | 10 | Collection writes 14 KB of text for 5 appended. That buys the disk target |
| Preparing writes | 7% | 140 | 35 | 0.7 reads of log rows |
| Index searches | 7% | 140 | 25 | |
| Collector and compiler | 7% | 130 | | |
| Embedding and the rest | 8% | 170 | 25 | |
| **Sum** | | **2,000** | **345** | |

Across all rows, the kernel's switching and waking of threads is 12%, and RocksDB's point reads 12%. No other leaf has over 4%.

## Failures and wrong guesses

- **The kernel killed a node** at `2249e8f`. Resident memory was steady at 1,550 of 1,691 MiB, and native memory peaked during the
  warm-up; what allocated it was not established. The plan had assumed 280 MiB of overhead and now assumes 420. That costs 112 MiB of
  caches, which the page cache gets while there is no peak.
- **One machine that lost 33% of its CPU to the host** refused 1,040 requests a second, and its replicas lagged by 45 s. Leaders and
  searches now leave such a node.
- Wrong guess: that frequent marking cycles flush compiled code. With `-XX:-UseCodeCacheFlushing` on half of the nodes, the compiler used
  about 0.5 cores in the second minute of traffic either way. After a load, which warms the code, it uses about 0.1.
- Wrong guess: that a fixed young generation of 25%, four tenuring steps and regions of 4 MiB prevent full collections. All eight nodes with
  those options had 1 to 4 of them, and none of the other seven.
- **Attaching a profiler aborted the JVM** several times, in `SetNotifyJvmtiEventsMode`. Loading it with `-agentpath` did not.
- Disk reads were first counted in a version 1 `blkio` cgroup, which reports 0 unless the device is throttled.
- A start time fixed 45 s ahead was missed by a generator that was still touching its heap. They now wait for each other.

## Power loss on the new storage

Three nodes on one machine lost power together five times, which dropped their unsynced writes, during `scenario random-faults
--external-faults --write-rate 500 --duration 5m --dimensions 64` from another machine. They had two partitions, `store.flush_interval=10s` and
`vector.write_buffer_size=1MiB`. Of 233,993 operations, 120,849 were acknowledged writes. There was no violation, and `verify` found no difference.
