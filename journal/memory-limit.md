# Passing within 200 bytes for a chunk

## Problem

The memory target gives three nodes at size `small` 1,151 MiB each: 1 GiB and a third of 200 bytes for each chunk. A node
stores 2.5 GB. [The first attempt](roofline.md#under-a-memory-limit) had no passing run even at 500 edits/s, and it needed
settings. The defaults gave such a node a heap of 346 MiB, in which buffers with fixed bounds could take over 500 MiB: the first
50 s of an import had 14, 42 and 115 full collections on the three nodes.

## Method

`benchmarks/limit-memory` starts each node in a cgroup (version 1) of its own, after evicting its files from the page cache.
The JDK and the jars stayed cached outside the cgroups. All runs had **12 pinned cores of a shared machine** for the nodes, the
generator and the embedder. The nodes shared one virtual disk with other work, which wrote up to 400 MB/s. It delivered at most
about 38,000 reads/s. Each figure is one run, so small differences mean nothing. Short runs measured 25 to 45 s after a warm-up
of 25 to 70 s, with the JIT compiler still busy. Steps 1 to 6 also had a profiler attached.

## The bytes

MiB on a node with a replica of the large workspace. The totals are from the passing run at 2,500 edits/s. The parts of the heap
and of the JVM are from a class histogram and native memory tracking in step 3.

| Use | MiB | Parts |
|---|---|---|
| Heap | 600 | Index cache 320, of which the large workspace's full codes need 175 and its sign codes about 70 (computed). Other live objects 70. Young generation 72. The rest is garbage and space to evacuate into |
| `storage.memory` | 108 | Memtables up to 47, blocks 47 or more, row cache 7, chunk cache 7 |
| Other native memory | 240 | Compiled code 39, class metadata and symbols 45, class archive 11, compiler arenas 24, stacks 8, network and file buffers 38. About 75 were not separated: G1's tables, RocksDB's indexes and filters, and free memory of malloc |
| Page cache | 192 | Tables of the stores 120, tables of the log 46, pages 17, WAL 1 |
| Remainder | 11 | Kernel memory and free pages |

By class, the live heap of step 3 had 266 MiB of `byte[]`, 103 of `long[]`, 21 of `int[]`, 9 of `Object[]` and 19 of all else.

Wrong guess: that the WAL and appended pages evict useful pages. Together with the log's 691 MiB of blob files, the WAL held
2 MiB of the page cache, because the kernel evicts pages that were never read first. `POSIX_FADV_DONTNEED` was not built.

## The cost of a read

A C program read random ranges of an uncached file, on one thread. µs for a read, wall time / CPU:

| Size | `O_DIRECT` | One at a time | After `POSIX_FADV_WILLNEED` for 32 |
|---|---|---|---|
| 4 KiB | 102 / 36 | 135 / 45 | 20 / 10 |
| 16 KiB | 128 / 44 | 253 / 59 | 23 / 17 |
| 64 KiB | 166 / 48 | 304 / 98 | 61 / 46 |

So the count of waits matters more than the bytes. Blob files can prefetch, and do so once a read has taken over 40 µs, which costs a
cached read only the clock. RocksDB's Java library has no io_uring and does not expose a row's offset, so its reads stay serial.

## Steps

| Step | Change | Edits/s | µs for an edit | Worst search p99, ms | Errors |
|---|---|---|---|---|---|
| 0 | None, but a heap of 480 MiB | 1,000 | 6,126 | 929 | 0 |
| 1 | Heap 634, index cache 253, `storage.memory` 136, buffer budgets scaled to the heap, malloc trimmed | 2,000 | 4,756 | 2,132 | 3.6% |
| 2 | Blob prefetch, scans in reads of 256 KiB, a separate block cache for vectors | 2,000 | 4,766 | 2,096 | 5.4% |
| 3 | Index cache 350 | 2,000 | 3,145 | 181 | 0 |
| 4 | Smaller row caches, arena blocks and base level; no huge pages for malloc; full codes admitted 4 times sooner. Heap 570, young 72, index cache 320, `storage.memory` 230. Edits had become deltas meanwhile | 3,000 | 2,867 | 753 | 0.03% |
| 5 | `storage.memory` 140 | 3,000 | 2,654 | 185 | 0 |
| 6 | Heap 600, index cache 340, `storage.memory` 108, smaller mixed collections, only idle codes evicted | 3,000 | | | A JVM crashed as the profiler attached |
| 7 | The sooner admission reverted, index cache 320, 6 collector threads. **5 minutes** | 2,500 | 2,482 | 147 | 0 |
| 8 | The same defaults, at `02af6ce` | 4,000 | 2,605 | 1,068 | 2.9% |
| 9 | The same defaults, at `832b78f`, with little other work on the disk. **5 minutes** | 3,000 | 2,189 | 104 | 0 |

µs for an edit in profiles of 10 s:

| | Step 1 | Step 2 | Step 3 | Step 4 | Step 5 |
|---|---|---|---|---|---|
| Reranks from the database | 664 | 709 | 86 | 211 | 132 |
| Scans of small workspaces | 452 | 385 | 241 | 339 | 252 |
| Index searches and loads | 79 | 81 | 86 | 128 | 121 |
| Pages from blob files | 109 | 76 | 66 | 98 | 82 |
| Small rows for searches | 298 | 293 | 254 | 183 | 205 |
| Small rows for writes | 539 | 512 | 468 | 306 | 350 |
| Compaction, which comes in bursts | 196 | 149 | 126 | 21 | 24 |
| Garbage collection | 233 | 160 | 198 | 339 | 294 |
| JIT compiler | 724 | 798 | 681 | 143 | 118 |
| Network threads | 692 | 795 | 764 | 519 | 532 |
| All | 4,828 | 4,806 | 3,655 | 2,934 | 2,745 |

- **The large workspace's full codes decide.** In steps 1 and 2 they did not fit, and its reranks saturated the disk. That hid the
  gains of step 2: a third of the CPU for blob reads, and a seventh for scans.
- **The page cache is worth more than `storage.memory`.** Step 4 left it 25 MiB, and step 5 had 140.
- **Write amplification.** In step 3 a node wrote 40 to 60 MB/s, because compacting eight files of 2 MB rewrote a shard's 170 MB or
  more. Step 5 wrote about 20 MB/s at a higher rate. The shares of the single options and of the deltas were not separated.
- **Admitting full codes sooner was wrong**, although a read from disk costs far more than loading a row. Loads rose from 37 to 70 µs
  for an edit, and the evicted codes filled the old generation: steps 4 to 6 had full collections of 100 to 220 ms. Step 7 had none, but
  it changed two other things as well.
- An import of 2 million chunks now runs at 36,000 to 40,000 chunks/s under the limit, without a full collection. At step 6, 25 s of
  12,000 edits/s failed 79% of the requests, but ended no node.

## More memory

| MiB for a node | Bytes for a chunk | Edits/s | µs for an edit | Result of a short run |
|---|---|---|---|---|
| 1,405 | 600 | 5,000 | 2,393 | Saturated, 15% errors, at `02af6ce` |
| 1,977 | 1,500 | 6,500 | 1,329 | Search p99 126 ms, at `02af6ce`. Each node had 6 to 8 full collections, warm-up included |
| 10,000 | 14,000 | 6,500 | 806 | Search p99 64 ms, without the changes of this entry |

At 1,405 MiB all additional memory had gone to the heap. `832b78f` caps the heap at 53% and the enlarged index cache at 384 MiB, which
raised the page cache from 150 to 240 MiB. Its run was void, because another cluster was started on the same cores. So was the run at
10,000 MiB with the changes, which had 780 µs for an edit and 11% errors. Neither was repeated.

## What remains

- The 1 GiB of each node is 1,600 bytes for a chunk at this size, and it holds the large workspace's full codes. At 2.5 billion chunks
  the 200 bytes alone would hold little but sign codes, as in steps 1 and 2, which carried under 2,000 edits/s. No larger size was run.
- Reranks and small rows wait for one read after another. A store for vectors with known offsets could prefetch them, at a
  quarter of the CPU by the table above. Not built.
- G1 marks continuously in a heap this full. Full codes outside the heap would avoid that, and need explicit lifetimes. Not built.
