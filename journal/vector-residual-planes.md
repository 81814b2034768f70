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
