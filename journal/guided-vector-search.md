# Hybrid searches that keywords guide, and other costs of the vector store

In the production profile under the memory limit, vector search took 343 µs and 46 KB of allocation for an edit, against a limit of 65 µs. **It is still about four times that limit.**
All figures here are from single runs on a shared machine whose load varied, so counts are more reliable than times.

## Keywords first, for a large index

A [reduced scan](reduced-scans.md) was used only for a workspace with several shards. Now a workspace with one large index gets it too, and the request names the keyword candidates (`keyword_chunks`, from cluster version 5).

- The index finds each of them by its handle and estimates it, whichever list it is in. So the shorter scan cannot miss the vector score of a keyword candidate.
- `FusionBoundary` predicts the score of the last hit. Only the candidates whose error can move them across it are read from the disk.

The cost is latency: the vector search starts after the keyword search, not beside it.

| | Before | After |
|---|---|---|
| Full codes for a search of an index, in the production profile | 50 | 32 |
| CPU of index searches for an edit | 90 µs | 71 µs |
| CPU of all vector searches for an edit | 286 µs | 255 µs |
| Recall above 100,000 chunks (200 samples) | 0.970 | 0.982 |
| Sign codes for a search of about 760,000 chunks | 120,000 | 65,000 |
| Full codes for such a search | 52 | 23 |

The last two rows compare nine machines before with one node after, on which recall was 0.987 (250 samples). That node was short of CPU and missed its latency and error limits.

## Scans of extents

`ExtentScan` prefetches its candidates in batches, serves a hybrid search in one pass, and pools its arrays. A search's allocation for an edit fell from 39.5 to 26 KB. **Its CPU did not change measurably**: 69 to 77 µs for an edit before and 68 to 73 after, with
everything cached. The scan waits for memory, and its profile is flat.

A first version pruned with a margin of a quarter of a standard deviation, and again after reading the planes. The recall of random vectors fell to 0.93. With one deviation and no second pruning it equals the old scan's, within 0.003.

Merges, the encoding for indexes and `RecentVectors` reuse their arrays. The store's other allocation fell from 54 to 34.5 KB for an edit, which includes simultaneous changes to the `extent` module.

## Pulls of a late replica

A late pull misses `RecentVectors`, and read one workspace at a time. Up to 64 workspaces now share their batches of reads: 900 keys of 150 workspaces take at most 9 batches in a test. It was not measured on real processes.

## Memory for the cache beside a large index

On nine machines the largest index took 281 to 321 MB, and left 6 to 10 MB to its nodes' cache of vectors and postings. After a manual split, an edit took 2,819 µs instead of 3,541, and 9.0 reads instead of 12.7. Only the first run probably had an erasure pass, so that overstates the gain.
So a node with several roles reports two thirds of its memory for codes as `preferred_index_bytes`. The planner splits and moves shards by that while the cluster's indexes need at most 60% of the sum. Only the planner's tests cover it.

A smaller index was rejected by estimate: without its residual plane or its secondary lists, a search reads or scans several times as much.

## A recall of 0.923 after an overload

It was not reproduced: every measurement here above 100,000 chunks gave 0.968 to 0.987. That figure had 16 samples, and the benchmark counts a failed search as 0. One failure and 15 samples of 0.985 give 0.923, which is the likely cause.

## Not done

- The guided search for workspaces without an index, which would save an estimated 40 µs and 1.5 reads for an edit.
- Pooled candidates of index searches, and merges that copy records without unpacking them.
- A measurement of the retained heap, and a comparison of mode `vector` and of an import with release `bf7e083`.
