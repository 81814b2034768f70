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
- Disk reads were first counted in a version 1 `blkio` cgroup, which reports 0 unless the device is throttled.
- A start time fixed 45 s ahead was missed by a generator that was still touching its heap. They now wait for each other.

## Power loss on the new storage

Three nodes on one machine lost power together five times, which dropped their unsynced writes, during `scenario random-faults
--external-faults --write-rate 500 --duration 5m --dimensions 64` from another machine. They had two partitions, `store.flush_interval=10s` and
`vector.write_buffer_size=1MiB`. Of 233,993 operations, 120,849 were acknowledged writes. There was no violation, and `verify` found no difference.
