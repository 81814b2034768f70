# Why the cached case became slower

**Problem.** After the redesign for uncached data, `bench --nodes all=3 --size 1000000 --rate 20000` with ample memory serves 1,230
edits/s for a core. Release `b9ccd7d` served about 2,000.

## Profile

async-profiler on all three nodes of that benchmark at `--rate 6000`, without `--pre-touch`, for 12 s after a warm-up of 45 s. Both builds
ran at the same time on 32 cores with a load average of 60 to 110, and some requests failed or were slow. Each figure is a percentage of the
samples outside the compiler, from one run. Indented rows are included in the row above, and overlap.

| Part | `b9ccd7d` | `2b8dedf9` |
|---|---|---|
| Vector searches | 10.0 | **20.7** |
| &emsp;Workspaces without an index | 2.6 | 12.4 |
| &emsp;Workspaces with an index | 6.1 | 7.4, of which reranks 3.4 |
| &emsp;Listing the documents in the write buffer | | 3.2 |
| Blob collection | 4.5 | **7.2** |
| &emsp;Marking | 1.0 | 2.4 |
| &emsp;Packing | 2.5 | 3.6 |
| Writing and merging vector segments | | 2.2 |
| Direct reads | | 1.2 |
| Admission | 0.0 | 1.1 |
| Liveness checks of memory segments | 1.0 | 1.4 |
| Reads of chunk text | 4.8 | 4.0 |
| Write-ahead log | 2.0 | 1.6 |
| Event loops | 21.5 | 16.0 |
| Network threads | 33.6 | 28.1 |

The two largest increases are vector searches and blob collection. The search cost has no single cause: each search lists the buffered
documents of its workspace from a tree on the heap, and finds each candidate's newest header with a binary search in every layer.

The profile does not support the other suspects. Blob values were read through the page cache, text reads did not grow, and the callers of
RocksDB flushes took 0.1%. If the other parts cost the same as before, searches, collection, segments and admission explain an increase
of about a quarter, not the 60% seen at 20,000 edits/s. That rate was not
profiled, and the release was not rerun at it.

## Both builds on idle machines

Three separate machines of 8 cores, 1 million chunks and 12,000 edits/s, profiled for 25 s, once each. Figures are µs for an edit.

| Part | `b9ccd7d` | `dc7c44bc` |
|---|---|---|
| Searches without an index | 8 | **152** |
| Reranks, index scans and other vector work of searches | 71 | 100 |
| Blob collection | 34 | **88** |
| Preparing writes | 32 | 50 |
| Compiler and collector | 38 | 82 |
| Network threads and timer | 253 | 257 |
| Event loops | 166 | 160 |
| The rest | 122 | 147 |
| **Sum** | **724** | **1,036** |

Vector searches and blob collection are 73% of the increase. The network and the loops did not change.

## Changes tried

Separate runs of 15 s, once each, on the same overloaded machine.

| Change | Searches | Of which sign distances | Of which listing the buffer | Index maintenance | Segments |
|---|---|---|---|---|---|
| None | 20.7 | 3.0 | 3.2 | 0.5 | 2.2 |
| `vector.cache_threshold_chunks=2000`, as in the release | 19.0 | 0.8 | 2.9 | 2.1 | 1.2 |
| `vector.write_buffer_size=48MiB` instead of 256 | 20.9 | 2.7 | 2.1 | 0.7 | 2.2 |
| Buffered vectors use the batched kernel (**kept**) | 24.0 | 2.5 | 4.2 | 0.6 | 1.4 |
| The last two together | 21.1 | 1.8 | 2.2 | 0.7 | 2.8 |

The batched kernel saves 0.5 to 0.9 points in its own method, which is less than the variation of the total. In its two runs some or all
index searches read every list instead of the nearest ones, and index searches took 10 to 11% instead of 7%. A split of the large workspace into
parts below `vector.clustering_threshold_chunks` would explain that, but was not confirmed.

The lower index threshold moves the cost to reranks (7.3%) and index maintenance, so both defaults stay.

## What remains

[A later entry](vector-write-buffer.md) addresses the buffer and the liveness checks.

| Option | Estimated share that it addresses | Cost |
|---|---|---|
| Collect blobs after writes of 16% instead of 5%, as the release did | About 3% | [More disk space](storage-blob-files.md#less-garbage-for-the-disk-target) |
| Keep each workspace's buffered hashes and sign codes in contiguous arrays | 5 to 6% | A new `EntryBuffer` |
| Cache the liveness of each extent's vectors | About 2% | Invalidation by every write |
| Let an index hold full codes when memory is ample | 3 to 5% | A second rerank path |
