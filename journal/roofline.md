# The least that an edit and a search can cost

**Problem.** The target is 475 µs of server CPU for one edit with its 0.24 searches. To know which gap to close, we need the
limit for each part and a profile beside it.

## Unit costs

Measured in loops on the 32-core AMD EPYC machine and on an 8-core VM, once each.

| Operation | 32 cores | 8 cores |
|---|---|---|
| Compress a page of 6,576 bytes to 2,485 (zstd level 1) | 31 µs | 48 µs |
| Chunk and hash it | 2.3 µs | 4.1 µs |
| Write and read it on a loopback socket | 9 µs | 11 µs |
| Write 256 KB and fdatasync (CPU) | 109 µs | 101 µs |
| One dependent cache miss | 0.24 µs | 0.23 µs |
| Sleep and wake | 31 µs | 40 µs |

## The limit

These are estimates from the left column, for batches so large that wake-ups and fsyncs vanish.

| One edit | Least work | µs |
|---|---|---|
| HTTP, JSON, chunking | 2 messages, 6.6 KB copied twice | 15 |
| Compression of the whole page | once | 31 |
| Replication and feed | 2.5 KB to 6 nodes, headers to 3; no message of its own | 25 |
| Disk | 21 KB: three WALs, three log states, two text replicas. 100 fsyncs a second for each log node, whatever the rate | 9 |
| Rows | 9 replicas, about 10 cache misses each | 22 |
| Vectors | 1.5 chunks received, decoded, rotated and quantized | 24 |
| **Sum** | | **126** |

| One search | Least work | µs |
|---|---|---|
| HTTP and JSON | 2 messages, 18 KB written | 35 |
| Query embedding and four RPCs, batched | 10 messages that share system calls | 45 |
| Scan | about 9,000 sign codes on average, if the large workspace reads 5% of its codes | 90 |
| Rerank | 150 codes, 2 misses each | 70 |
| Join | 22 hits in 3 stores, 3 misses each, and 22 chunks decompressed | 90 |
| **Sum** | | **330** |

The mix is 126 + 0.24 × 330 = 205 µs, or 4,900 edits/s for a core. The target allows 2.3 times that.

## Where the rest goes

Profile of commit `01183f4` at size `medium` and 25,000 edits/s offered, 8 s, on the saturated 32-core machine. About a tenth of the
writes and half of the searches were failing or slow, so divide with care: the figures assume 22,500 edits/s.

| Part | µs for an edit | Limit | What is left to try |
|---|---|---|---|
| Searches and reads on workers | 293 | 60 | Sign-code scans alone take 86, because a short query reads a fifth to a quarter of a large workspace. Text reads take 70: a hit loads its whole page from a blob and decompresses 16 KiB |
| Event loops: apply on nine replicas | 243 | 45 | RocksDB writes take 86 and the reads before them 34. Fewer rows for an edit; log only changed chunks |
| Network threads | 229 | 90 | Compression takes 41, writing responses 31, polling and socket reads 45. Recompress only changed blocks |
| Flush and compaction | 143 | 9 | Whole pages are rewritten for one changed paragraph: the disk took 850 MB/s, against 525 MB/s without compaction |
| Collector, compiler, timer, index maintenance | 79 | | |
| **Sum** | **987** | **205** | |

The first profile, at 6,000 edits/s and 1 million chunks, summed to 2,458 µs. The steps from there are in
[threads-and-wake-ups](threads-and-wake-ups.md), [storage-row-cache](storage-row-cache.md),
[vector-search-cache](vector-search-cache.md) and [gateway-cpu](gateway-cpu.md).

### After the blob files and the cheaper scan

Size `medium`, 15 s, at 18,000 edits/s offered on 24 pinned cores, of which about 5% failed. The build had
[our own blob files](storage-blob-files.md), but not yet [the cheaper scan](vector-scan-cost.md).

| Part | µs for an edit | Of which |
|---|---|---|
| Workers | 335 | Vector searches 206, text reads 51, embedding 25 |
| Network threads | 246 | Compression 47, writing responses 32 |
| Event loops | 160 | Stores 87, log 70 |
| Blob collection and buffer drains | 79 | |
| Compaction | 22 | |
| Collector, compiler, timer, index loading | 56 | |
| **Sum** | **898** | |

At `4086c40`, with the cheaper scan, reused buffers and a bandwidth budget for collections, a passing run at 20,000 edits/s took
708 µs. That run was not profiled, and those changes were not measured apart. Nodes had allocated 185 to 260 KB for an edit, and G1
had kept their heaps so small that it marked without a break (40 µs at 7,000 edits/s) until `GCTimeRatio=99`.

### After deltas

Size `medium` at 25,000 edits/s, 15 s, with [deltas](text-deltas.md), on an otherwise idle 32-core machine. No request failed.

| Part | µs for an edit | Limit | Of which |
|---|---|---|---|
| Searches on workers | 152 | 60 | Scans 69, reranks 15, uncached workspaces 12, text reads 32, version checks and metadata 13 |
| Writes on workers | 58 | 55 | Deltas and compression 20, embedding 17, index maintenance 8, feed 5 |
| Network threads | 181 | 60 | HTTP requests 40, HTTP responses 25, joins and their JSON 34, socket reads 15, sleeping and waking 11 |
| Event loops | 123 | 22 | Stores 63, log 50, write-ahead log 7. Row lookups and cache updates are 46 of these |
| Buffer drains, flushes, compaction, blob collection | 65 | 9 | Drains 29, for about 29 rows an edit; compaction 16; collection 15 |
| Collector, compiler, timer, index loading | 36 | | Nodes allocate 166 KB for an edit, and no site has over 7% |
| **Sum** | **615** | **205** | |

The profile is flat: the scan kernel has 39 µs, waking threads 33, and no other leaf over 16. With
[fewer network threads](search-threads.md), the passing run at the peak took 587 µs. Those and the other changes from `4d05093` to `b96f107`
were also timed alternately at size `small`, overloaded by 40,000 edits/s: 589, 605 and 581 µs before, and 554, 550 and 538 after. About
32,000 edits/s were served.

Not tried: fewer rows for an edit, a drain that does not copy each row, and deltas for batches.

## Disk space

Bytes for a live chunk at size `medium`, from the sizes of the files.

| | After the load | After 6 minutes at the peak |
|---|---|---|
| Pages and deltas, five copies | 1,579 | 2,796 |
| Vector tables, two copies | 1,363 | 1,656 |
| Other tables | 233 | 511 |
| Write-ahead logs | 148 | 127 |

The growth is mostly garbage. Those 6 minutes edit each page 9 times on average, and the three nodes share one disk. Holding the pages'
garbage at 15% [had saturated that disk](storage-blob-files.md#the-disk-was-the-next-limit) before deltas, and was not tried again: by our
estimate it would still leave 4,400 bytes. [Compaction settings](storage-compaction.md), [dictionaries](storage-page-text.md) and
[shorter codes](vector-codes.md) were tried earlier.

## Runs of `01183f4` at size medium

Both used `--nodes all=3` on the 32-core machine with 128 GiB, and the Parallel collector for the generator.

- **25,000 edits/s.** The nodes used 21 cores, the generator and the embedder 4.5, and a test run 3.4; under 8% was idle. We
  stopped it after 81 s, with 12% of the edits and 53% of the searches failed or slow. The nodes had just restarted.
- **16,000 edits/s**, the full 5 minutes. It failed too. For the first 70 s a tenth of the searches took over 200 ms, while two
  shards were being moved for balance and two small builds ran; we suspect that the large workspace was still being clustered.
  From 245 s writes stalled several times for up to 1.4 s, with 64 GB resident. We did not find that cause.

## Under a memory limit

Three nodes in one memory cgroup on an 8-core VM, size `small`, 5 minutes each, with heaps and `storage.memory` set to fit.

| Limit beyond 1 GiB a node | Heap, `storage.memory` | Edits/s | µs for an edit | Result |
|---|---|---|---|---|
| 200 bytes a chunk | 480 MiB, 160 MiB | 1,500 | 4,879 | Saturated, 18% errors. Small memtables made flush and compaction cost 1,300 µs, and reranking read from RocksDB |
| 200 bytes a chunk | the same | 500 | 8,157 | No errors, but search p99 in the large workspace was 537 ms |
| 1,500 bytes a chunk | 900 MiB, 450 MiB | 1,500 | 2,933 | Search p99 206 ms, and 253 ms in the large workspace |

So the CPU figures were bought with memory, and the target of 200 bytes was missed. [memory-limit.md](memory-limit.md) continues from here.
