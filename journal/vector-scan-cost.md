# The cost of searching and clustering a large workspace

A search read 19 to 25% of a large workspace's sign codes, which was half of all server CPU at 100 million chunks.
Clustering ran on one thread, so a shard scanned unclustered codes for minutes after an import, a restart or a split.
We wanted searches several times cheaper, and got a factor of 1.5 to 2.

Method: the module `index` alone with full codes in memory, 600 queries of 4 to 30 words, half of them from chunks
outside the index. Recall is against float32 brute force, with the gateway's candidate counts. Unless stated, the data
is a million chunks of reference text. Counts are exact. Times are thread CPU times on pinned cores of a shared machine,
and varied by 30%. The programs were throwaway ones; `SearchBenchmark` prints the same counts for one shard.

## Result

Before (`f631ead`) and after, alternating in one process, on 12 pinned cores of a shared machine. Times include the rerank.

| Data | `top_k` | Recall | Sign codes, thousands | Full codes | ms |
|---|---|---|---|---|---|
| 1 million | 10 | 0.967, 0.965 | 227, 135 | 367, 368 | 3.4 to 4.3, 2.1 to 2.5 |
| 1 million | 50 | 0.969, 0.967 | 227, 135 | 900, 906 | 5.1, 3.4 |
| 1 million, filter passes 10% | 10 | 0.973, 0.973 | 317, 251 | 241, 242 | 5.0, 4.1 |
| 1 million, filter passes 1% | 10 | 0.978, 0.979 | 535, 561 | 163, 163 | 9.5, 10.9 |
| 4 million | 10 | 0.968, 0.964 | 658, 346 | 508, 511 | 10.4 to 12.0, 5.3 to 5.9 |
| 4 million | 50 | 0.971, 0.969 | 658, 346 | 1,195, 1,203 | 11.9, 6.4 |
| 4 shards of 1 million | 10 | 0.969, 0.965 | 851, 519 | 1,493, 991 | 13.8, 8.0 |
| 4 shards of 1 million | 50 | 0.975, 0.970 | 851, 519 | 3,681, 2,163 | 18.1, 10.4 |
| 16 shards of 250,000 | 10 | 0.968, 0.965 | 1,225, 970 | 4,524, 1,884 | 24.8, 16.5 |
| 16 shards of 250,000 | 50 | 0.976, 0.972 | 1,225, 979 | 11,104, 3,143 | 28.0, 16.2 |
| 100,000 | 10 | 0.977, 0.976 | 41, 40 | 226, 226 | 0.63, 0.69 |
| 128,000 of real text, all-MiniLM-L6-v2 | 10 | 0.977, 0.986 | 30, 35 | 255, 258 | 0.55, 0.61 |
| The same text, fake embedder | 10 | 0.958, 0.959 | 66, 65 | 126, 127 | 0.71, 0.81 |
| 40,000 isotropic, 256 dimensions | 10 | 0.957, 0.957 | 40, 41 | 2,150, 2,150 | 2.0, 1.9 |
| The same | 50 | 0.949, 0.949 | 40, 41 | 2,600, 2,600 | 2.0, 1.9 |

The real text is JDK documentation comments and manual pages. After a million random replacements, recall at 10 was
0.968 with 125,000 codes read. A replacement took 16 µs of maintenance, against 18 before.

| Clustering, µs for each chunk | Before | After | Of that, planning and applying (serial) |
|---|---|---|---|
| 250,000 | 10.5 | 10.1 | 2.9 |
| 1 million | 19.6 | 12.2 | 2.7 |
| 4 million | 65.9 | 21.1 | 3.4 |

Applying a full plan excludes searches for up to 27 ms, as before.

## Why the scan is long

1% of the codes holds 85% of the results, and 16% holds only 97%. Quantization and the rerank margin already cost 0.02,
so that tail cannot be dropped. Share of the best 10 within a fixed share of the codes:

| Clusters | 2% | 8% | 16% |
|---|---|---|---|
| Split at 512 | 0.878 | 0.946 | 0.972 |
| Split at 192 | 0.897 | 0.955 | 0.972 |
| Split at 96 | 0.914 | 0.962 | 0.979 |
| 512, ranked by the unnormalized mean | 0.877 | 0.943 | 0.972 |
| 512, ranked by the centroids' sign codes | 0.859 | 0.934 | 0.958 |
| Split at 384 | 0.886 | 0.946 | 0.966 |
| 384, three refinement passes and a wider lookup | 0.891 | 0.953 | 0.972 |
| 384, ranked by mean plus three standard deviations, both measured for the query (an oracle) | 0.912 | 0.970 | 0.986 |
| **384, each entry also in the cluster nearest to its residual** | 0.934 | 0.968 | 0.980 |

## What was kept

| Change, each on top of the previous | Recall at 10 | Codes read | Bytes for each chunk |
|---|---|---|---|
| Before | 0.967 | 22.7% | 121 |
| Stop by the recent gain among the best 256 | 0.963 | 19.4% | |
| A secondary cluster for every entry, and a looser limit | 0.962 | 15.8% | 231 |
| Secondary lists only for the first 4% of the clusters | 0.961 | 11.0% | 231 |
| A secondary cluster for 65% of the entries (first 3%) | 0.963 | 11.4% | 195 |
| The limit that fake-embedded real text needs | 0.965 | 13.5% | 195 |

- **Stop rules gain little.** We replayed rules based on the tail of recent estimates, Gaussian models and centroid
  scores on seven data sets. Rules tuned to the reference text alone fell to 0.85 to 0.95 on fake-embedded real text.
  With that data held at its recall, the best fit of seven features read 14.8% and the simple rule 17.3%.
- **Fewer candidates from each shard** cut the rerank by 58 to 72% on 16 shards, which matters most when full codes come
  from the database. There were 0.04 second scans for each search at `top_k` 10, and 0.22 at 50. We had also expected a
  much shorter scan. That was wrong: the best result is almost as often in a far cluster as the tenth (0.990 of either
  found at 16 and 18%), so the sample stays at 256.
- **A sample of at least four times the candidates.** With a fixed 256, recall at `top_k` 200 fell to 0.962, and to 0.954
  on fake-embedded real text. It is now 0.971 and 0.973, for 25 to 37% more codes (300 queries).
- **Two streams in the scan kernel** take a code from memory in 10.8 instead of 12.3 ns. Only touching each cache line
  takes 7.5 to 9.1. Four streams took 10.0, but need more registers than AVX2 has. Three query planes took 10.8 and add
  error. Touching a list before scanning it gained nothing.
- **No lookup after a split.** Reassigning the members of both halves more than doubled the build's parallel time, for
  5% fewer codes read.

## Rejected: bit slices (`b687425`)

Each cluster also stored its codes transposed, and a search read only the 128 coordinates where the query is largest.
That ruled out 96% of the entries at no loss of recall, from a sixth of the bytes. But a scattered cache line costs
three to four times a sequential one: 7 to 8 ns for each code in lists of 640, against 4 to 8 for reading everything.
Lists of 1,300 took 4 ns, but needed 27% of the codes for recall 0.953.

## Rejected: prefixes in the lists (`49a9a1d`)

Lists held two thirds of each code, and the rest was stored once and fetched for the entries near the bound. This made
a secondary cluster for all entries fit in 193 bytes. Each fetch cost 50 to 100 ns. A search of a million chunks took
2.7 instead of 4.2 ms, but one with a filter that passes 1% took 23.6 instead of 10.5, a flat scan of 100,000 took 1.25
instead of 1.1, and one of 8,000 took 0.20 instead of 0.09.

## Unchanged and open

- The flat scan and the threshold. At 100,000 chunks, clustering reads 40% of the codes.
- Similarities in a narrow band. With a common component of weight 1.5 added to 300,000 chunks, recall at 10 and 50 is
  0.938 and 0.920 for a flat scan, was 0.937 and 0.919, and is now 0.929 and 0.907. A shortlist two to three times as
  long gave 0.938 and 0.935. [vector-narrow-band.md](vector-narrow-band.md) has the fix.
