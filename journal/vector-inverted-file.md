# When to stop probing

Reference text, a million chunks, 768 dimensions, queries of 4 to 30 words. Recall and counts are exact; times are from
a busy machine. [vector-scan-cost.md](vector-scan-cost.md) continues this entry, and replaces its stop rule.

## Wrong guess

We expected 4 to 11% of the data to give recall 0.95. A short query is dominated by one topic, while a chunk has three
and is clustered by one of them, so its results are spread over a whole domain, a quarter of the data. The first rule
doubled the probes until a round added under 4% of the best 64. It scanned 24% for a total recall of 0.949. With
smaller steps it scanned 15% for 0.932: it stopped on the plateau.

## Better clusters gain little

Total recall at `top_k` 10 under that second rule:

| Change | Recall | Scanned | Build, µs per chunk |
|---|---|---|---|
| Lists of 768, splits only | 0.932 | 14.8% | 23 |
| Two refinement passes | 0.939 | 14.1% | 35 |
| Also 32 instead of 8 centroids compared at full precision | 0.938 | 13.8% | 48 |
| Also lists of 256 | 0.951 | 12.1% | 102 |

We kept one pass, 8 centroids and lists of 512.

## Stop rules

Replayed on recorded probe orders of 400 queries, with lists of 384. This recall counts only results in unprobed
clusters; quantization and the rerank margin cost another 0.015 to 0.02.

| Rule | Recall at 10 / 50 | Scanned |
|---|---|---|
| Fixed 10% | 0.952 / 0.945 | 10.0% |
| Fixed 27% | 0.977 / 0.978 | 26.9% |
| Second half holds at most 2.5% of the best 128 | 0.979 / 0.972 | 16.6% |
| Extrapolate by centroid score, stop at 4% | 0.986 / 0.981 | 17.9% |
| **The same at 3%, and only if the second half holds at most 6.5%** | 0.990 / 0.987 | 22.0% |

Extrapolation alone had recall 0.90 on isotropic vectors, whose centroid scores predict little. The second condition
fixed that for about one point of scanning. A test with 20,000 near-duplicates also failed at first: their clusters took
all the probes. Clusters that tie with the best are now probed on top of the minimum.

## Result

| Chunks | Recall at 10 / 50 / 200 | Sign codes read at 10 | Full codes read at 10 / 50 / 200 |
|---|---|---|---|
| 10,000, flat | 0.985 / 0.987 / 0.985 | 10,000 | 120 / 489 / 1,688 |
| 100,000 | 0.973 / 0.972 / 0.971 | 42,000 | 167 / 528 / 1,426 |
| 1,000,000 | 0.968 / 0.975 / 0.971 | 252,000 | 269 / 827 / 2,066 |

A rerank margin of 2.25 instead of 1.75 standard errors raised the flat recall at 100,000 chunks from 0.976 to 0.980 for
50% more full codes. A flat scan of 100,000 chunks reaches only 0.980, so the goal of 0.98 above that size would take
nearly a full scan or a seventh bit. We left it at 0.97. The scan is bound by memory: 3.5 ns for each code from the
cache, and 20 ns from memory on the loaded machine.

## Tried: scanning half of each code first

A prototype scanned the first 384 dimensions of each sign code, and read the rest only for entries near the bound.
Alternating in one process, four rounds, `top_k` 10: 3.35 to 3.45 ms without it, 3.1 to 3.5 ms at equal recall, and 2.8
to 3.3 ms with recall 0.002 lower. At `top_k` 50 and equal recall it was slower. It was not kept. Transparent huge pages
gave 2.7 to 3.0 ms by themselves, in a process beside it.
