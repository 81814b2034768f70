# Searching and splitting a divided workspace

## Problem

A workspace in N vector shards cost N times one shard, the planner gave 60 million chunks 28 shards, and `hot-split` had never passed
at its size. The runs below used separate machines with vector nodes of 4 cores, and are single runs.

## Reranks

A shard does not know the workspace's k-th best score, so it scored every full code that could reach its own results.

| Option | Verdict |
|---|---|
| Ask each shard for fewer candidates | Already done. The codes within the error margin hardly depend on the count |
| Estimate the global threshold from the shard's share | Not built: it fails when the hits cluster in one page |
| Keep the shortlist at the shard for a second call | Not built: state that a hedge or a cut-over loses |
| **Return handles and upper bounds, and score those above the global k-th score** | Chosen. Handles are valid at every replica |

In `DividedWorkspaceSimulationTest` one shard scores 1,144 full codes for a search at recall 1.000. Six scored 1,844 at 0.999, and now 1,014
at 0.996. The price is one more round trip, which a shard with under 12 further candidates skips.

## Scans

The scan is bound by memory, at 12 to 15 ns for a code. For a global recall of 0.96, a shard of 5 million chunks reads about 150,000 codes
and one of 15 million 220,000. With the 32,767 lists of a codebook for the whole workspace, the smaller shard reads 90,000, but in
shorter lists and for equal CPU. So no shared codebook was built, and the planner keeps the shards few instead.

| Planner | Vector shards |
|---|---|
| Before: 60 million chunks on 12 modelled nodes | 24 to 28 |
| Before: real, 8 nodes, after 3.4 million chunks | 11. Loops starved of CPU looked saturated |
| One replica of the workspace for each node: modelled, 12 nodes | 6 |
| The same: real, 16 nodes, 30 million chunks | 13. The first split had 7 parts, and balancing then divided unequal shards |

The first split of a fast-growing workspace is therefore rounded up to the limit. Text and metadata got the same limit after an import
left 12 shards of each on four nodes.

## Loads

| What to store | Bytes for a chunk | Verdict |
|---|---|---|
| Only the codebook | 0 | Before. A load searches every vector's centroids |
| The lists | 170 | 9% more disk for the whole cluster, and a format that follows every change of the index |
| **The two centroid IDs, with a hash of the handle** | 12 | Chosen. A load takes about 15 µs for a chunk, against 42 for a build |

A hash of 32 bits would put about one chunk in 500,000 into a wrong list, where no search finds it. A fetched codebook used not to be
stored, since two nodes' erasure intervals would add up. It now carries the time at which its training vectors were intact.

## Why `hot-split` failed

| Symptom | Cause | Change |
|---|---|---|
| Most searches failed in the first 55 s, on any cluster | Scans of the write buffer starved the first load of the index, which the import outran | A frequently scanned workspace is indexed from 6,000 chunks |
| 2,250 writes refused | The log's window engaged only after the import had built seconds of backlog | [Imports are paced](overload.md) |
| 14% of the vector nodes' CPU | Exact searches with a filter scanned every document | They use the postings |
| A split of 4.4 million chunks took over 110 s | Every cursor sorted the source's whole write buffer | A snapshot is sorted where it is read |
| The audit of 15 million chunks had not finished after 2 minutes | One cursor for each store | Cursors inside workspaces |

The early index alone took the first minute from about 8,400 failed searches and 505 refused writes to under 50 and none. That build also
had faster index kernels. A wrong guess was that the constant 55 s were the compiler's: its queue was nearly empty.
