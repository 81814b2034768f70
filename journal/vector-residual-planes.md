# Residual planes for frequently searched indexes

**Problem.** A search of a million chunks scored 270 to 800 full codes, each a disk read. In the scale model that saturated the disks
of the largest workspace at 40,000 reads a second.

## Options

| Option | Verdict |
|---|---|
| Cache the records, as before | 600 bytes for a chunk, and a merge discards them. It remains the level after the planes |
| The second plane of the extents | Not built. It quantizes the vector and not its residual: by calculation, 0.7 times the error of the residual's signs |
| Fill a cache from the codes that searches read | Not built. A cold start costs one random read for each chunk |
| **Further planes of the residual, filled by a sequential pass** | Chosen. Each halves the error, for 100 bytes |

One uniform quantizer with a step of 0.56 standard deviations is near the best for two and for three bits, so dropping a plane frees
it and changes nothing else.

## Gains

A million chunks of reference text, 200 queries, each cell for `top_k` 10 and 50. The floor is the 15 and 60 candidates that are returned.

| Planes, nothing else changed | Recall | Full codes | With the filter `other-topics` | Batches of reads |
|---|---|---|---|---|
| 0 | 0.966, 0.965 | 272, 802 | 1,653, 2,976 | 1.8, 1.9 |
| 1 | 0.965, 0.964 | 32, 124 | 108, 290 | 1.6, 1.7 |
| 2 | 0.966, 0.965 | 22, 87 | 41, 135 | 1.4, 1.5 |

A margin of 2 standard errors for signs, instead of 2.25, refined 30% fewer entries for 0.001 of recall. In the next run of the scale
model, a shard's search scored 23 full codes on average.

## Failures and wrong guesses

- The first version added planes only after 16 searches. At a split both new replicas then stalled for 1 to 2 s. The suspected cause is
  the first step of the pass, which allocated the planes of nearly all lists under one write lock. The lock is now released every 2 MiB, and
  a large index is loaded with provisional planes.
- Ranking by the cache's priority alone was not enough. In a later run two of the busiest shards scored 74 and 83 full codes for a search instead of
  about 30, which suggests that they had one plane, and one saturated its disk. A new replica's search rate needs minutes to rise, and a third of the
  cache held only one provisional plane. Planes that save 4,000 reads a second now take precedence, within two thirds of the cache.
- **Wrong guess:** that the tighter margins suit all data. Where no result relates to the query, most results score just above the last one, and
  recall fell to 0.94. Such searches now have margins 1.3 times as wide.
- **Wrong guess:** that the recall of 0.93 on random vectors came from the shortlist's limit. A limit of 30,000 left recall at 10 unchanged. Six bits
  are too few for such data, and with refined codes it is 0.974.

## Recall and cost by filter shape

`benchmarks/vector-index CHUNK_COUNT [FILTER_SHAPE...]` builds one index of reference text, and prints recall against float32
brute force, codes read and CPU time for each filter shape. This is one run with 5 million chunks and two residual planes, on 4 cores of a busy
virtual machine with AMD EPYC cores. Each cell has `top_k` 10 and 50. CPU is relative to alternating searches without a filter, which took 3.3 ms.

| Shape | Recall | Full codes | Without planes | CPU |
|---|---|---|---|---|
| `reference` | 0.968, 0.971 | 22, 82 | 117, 393 | 1.0, 1.0 |
| `many-principals` | 0.978, 0.969 | 21, 80 | 93, 314 | 1.7, 1.6 |
| `reader-lists` | 0.975, 0.971 | 20, 77 | 81, 267 | 1.4, 1.2 |
| `guest` | 0.986, 0.991 | 21, 79 | 90, 213 | 0.4, 0.3 |
| `own-topics` | 0.979, 0.973 | 21, 80 | 92, 300 | 1.3, 1.2 |
| `other-topics` | 0.964, 0.967 | 52, 182 | 5,205, 9,380 | 8.9, 8.5 |
| `unique-value` | 1.000, 1.000 | 5, 6 | 6, 6 | 0.06, 0.04 |
| `range` | 0.978, 0.964 | 21, 79 | 92, 335 | 2.4, 2.1 |
| `revocation` | 0.976, 0.971 | 20, 77 | 78, 261 | 1.3, 1.2 |

One of four shards of 15 million chunks reads 350,000 sign codes in [3.5 to 5.7 ms](vector-scan-at-15-million.md) on that machine, for a merged recall of 0.955 and 0.959.

At 15 million chunks, the shape `other-topics` cost 8.5 times a search without a filter, and `range` 1.7 to 2.0 times.
