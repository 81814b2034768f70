# Reduced scans for hybrid searches, and cheaper filters

**Problem.** The vectors of a search of 60 million chunks may cost 12 ms, and the scans of four shards alone took 14 to 18. Two earlier entries had found [no large gain in the scan itself](vector-scan-at-15-million.md).

**Method.** A throwaway program held one true shard of 14.9 million chunks with one residual plane, 600 queries from all four shards, and exact cosines and BM25 scores. Vector recall weighs each result by its chance
of being among the merged ones. Hybrid recall fuses the shard's quarter of both candidate lists, so it is an estimate. Counts are exact. Times are thread CPU without full codes, at load averages of 35 to 105 on 32 cores,
and varied by half between passes. **No real model was measured.**

## The fusion needs little of the scan

A keyword candidate is scaled from half of the lowest one, and a vector from the lowest. So where many chunks match, the hits are keyword candidates, and the vectors only reorder them.

| Budget | Sign codes: mean, p99, in thousands | Vector recall at 10, 50 | Hybrid recall at 10, 50 | ms at 10 |
|---|---|---|---|---|
| Full | 347; 3,842 | 0.973, 0.966 | 0.986, 0.999 | 3.4 to 5.3 |
| Half, one round | 182; 1,375 | 0.950, 0.944 | 0.981, 0.998 | 2.5 |
| A quarter, one round | 108; 810 | 0.929, 0.922 | 0.980, 0.997 | 1.5 to 2.4 |
| **The same, with a limit on the codes** | 85; 170 | 0.917, 0.911 | 0.980, 0.997 | 1.3 to 1.5 |
| A tenth, one round | 53; 382 | 0.889, 0.881 | 0.977, 0.995 | 1.6 |
| The first list only | 1; 4 | 0.34, 0.32 | 0.906, 0.972 | 0.5 |

A query without strong keywords gets its hits from the vectors, and would have their recall. So the gateway must know the keywords first.

| Option | Verdict |
|---|---|
| Always reduce in the mode `hybrid` | Recall 0.91 for a query in another language |
| Reduce, and scan again if the keywords turn out weak | Not built. It keeps the latency of most searches, but the others cost a third more, and a ranking must start twice |
| **Search the keywords first, in a divided workspace** | Chosen. One more serial round, where the vectors cost most |

The threshold for strong keywords, 0.15, was reasoned and not tuned. Such a search also scores a quarter as many full codes. On real processes with 3 million chunks in four shards, a shard read 39,000 sign codes and 13 full codes,
the benchmark's probes in the mode `vector` included. Hybrid recall was 0.986 in 200 searches.

## Without gain

| Attempt | Result |
|---|---|
| One kernel pass for each group, with or without reading 16 groups ahead | 5.3 to 6.2 ms against 3.9 to 5.2. The separate loop keeps more cache misses in flight |
| Ranking only the centroids of the nearest half or 30% of their groups | Recall 0.965 and 0.955 instead of 0.970, for at most 0.3 ms |
| Limiting a full scan to 1.5 million or 800,000 codes | Recall 0.958 and 0.950 for 19 and 30% fewer codes. A budget of 0.6 gives 0.960 for 25% fewer |

**One codebook, ranked once,** was not built. Ranking is 0.3 to 0.6 ms in each shard, so it could save 1 to 2 ms of a search, less a further serial call. Erasure renews each replica's codebook on its own schedule.

## Filters

| Shape | Before, ms | After, ms | Without a filter, alternating | Cause |
|---|---|---|---|---|
| `range` | 13.3, before the index had adapted to the filter | 6.0 to 7.4 | 3.6 | Every block of terms was searched for both bounds, which was 14% |
| `other-topics` | 54 | 30 to 31 | 3.5 | A promising posting was tested against the filter again, a branch for each document ID was unpredictable, and the prefetch of 57,000 documents exceeded the cache |

The first column is one pass under a profiler, on a busier machine. **`other-topics` cannot reach twice the unfiltered cost with these codes.** Three quarters of its queries relate to no match, so the best scores are noise, which no list predicts.
Such a search must read the whole sign codes of all 465,000 matches. That is 48 MB even if they were contiguous, against 19 MB for a search without a filter.

## Recall from ten samples

A run of one busy workspace had reported a recall of 0.941 from 10 searches. The recall of one search has a standard deviation of 0.06 to 0.08, so a mean of ten has one of 0.02. After a run with 38% refused writes and a split under that load, 300 searches gave 0.974.
