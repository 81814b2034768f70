# The CPU of an index search

**Problem.** A shard of 15 million chunks cost 12 to 16 ms, and four of them may cost 15 ms together. **That was not reached:** a shard now
costs 4 to 7 ms, so four cost 16 to 28 (extrapolated).

**Method.** A throwaway program with 600 queries and float32 ground truth. For one of S shards, it weighs the shard's j-th result by its
chance of being among the merged results, and assumes that full codes keep 0.985 of the recall (0.977 if plain). Times are thread CPU without full
codes, on virtual machines with 8 AMD EPYC cores whose speed varied by 30% within seconds. Other runs often shared the machine.

## Roofline

A C loop over ranges of 64 to 256 postings at random addresses, in ns for a posting of 104 bytes:

| In the cache | With prefetch instructions | Reading the lines ahead | Without either |
|---|---|---|---|
| 2.2 | 5.6 to 8.6 | 6.7 to 15.7 | 9.4 to 17.7 |

Java has no prefetch instruction. Its kernel takes 2.9 ns in the cache, and a whole search of 15 million chunks 12 to 21 ns for each posting.
In a profile, a quarter of that waits for the heads, a fifth reads tails, a quarter ranks centroids and a seventh is the kernel.

## Changes

| Change | Gain by itself |
|---|---|
| Rank centroids by their signs, and score only 1.5 times the ranks needed | Costs 0.001 of recall. Scoring all read 11 MB at 15 million |
| Outliers last in a list, next to the unsorted postings; scan in place; look up a candidate's handle as late as possible | With the row above and tighter margins, 1.7 to 1.2 ms at 260,000 chunks |
| Read the second half of a sign code only if the first leaves a chance | 1.2 to 1.0 ms there. 2 to 4% of the tails are read, at equal recall |
| One round while recent searches show that the lists fit, and a bound on further rounds | At 15 million, 605,000 codes at recall 0.967 became 340,000 at 0.957 (`top_k` 50) |
| SIMD kernels for quantizing and decoding | Training and indexing a chunk fell from 55 to 65 µs to about 40. With a known assignment it takes 15 |
| Rank only the lists with matches if a filter avoids the query's topic | Not isolated. `other-topics` at 10 million had recall 0.77 in 23 ms with one round, and has 0.97 in 35 ms |

## Without gain

| Attempt | Result |
|---|---|
| A head of a third of the code | Three times as many tails, each a cache miss. No faster than half |
| Reading ahead in four streams, by copying, or only the first lines of each memory page | Within 15% of one stream. Without bounds checks it was up to 12% faster, which needs `Unsafe` |
| Four times as many lists in a shard of 260,000 | 30 to 45% fewer codes but twice the ranges, and no clear gain in time |
| A centroid lookup in 20 groups instead of 8, or 20 iterations of k-means instead of 8 | Equal recall for equal codes |
| Judging a twelfth of a workspace by its best 8 estimates instead of 32 | The same curve of recall and codes |

The share of a shard that a search must read depends on its number of lists, and hardly on the number of shards. For a merged recall of 0.96,
5 million chunks need about 170,000 codes and 15 million about 340,000. So few large shards are cheapest.

## The stop rule

A fixed budget was as efficient as doubling on reference text, but gave 0.915 on real text with the fake embedder. A threshold strict enough for
that text made reference searches much longer. The mean yield of recent first rounds separates them: 0.06 to 0.10 on reference text, 0.13 for
all-MiniLM-L6-v2, 0.16 for that text, 0.32 after drift and 0.47 for random vectors.

| Data | Recall at 10, 50 | Sign codes, thousands |
|---|---|---|
| Real text with the fake embedder, 200,000 | 0.958, 0.961 | 115 |
| Random vectors, 200,000, refined codes | 0.974, 0.976 | 272 |
| 1 million, half with new topics, old codebook | 0.973, 0.971 | 639 |
| The same with a new codebook | 0.963, 0.965 | 139 |

**Failure.** The first version rounded the start of a band past the end of a list of 7 postings, and searches read an uninitialized document ID. A
cluster run found it, in 41 of 700,000 searches. `CodeListTest` covers it.

## Real embeddings

860,000 distinct pieces of up to 450 characters from two dictionaries, manual pages, the documentation of Linux and Debian packages, and source
comments, embedded by the quantized all-MiniLM-L6-v2. Queries are 4 to 30 words of a piece. The builds ran alternately, three times each.

| Build | Recall at 10, 50 | Sign codes | Full codes at 10, 50 | ms at 10 | ms at 50 | µs to index a chunk |
|---|---|---|---|---|---|---|
| `b9ccd7d` | 0.986, 0.983 | 140,000 | 374, 1,160 | 1.24, 1.78, 1.73 | 1.33, 1.46, 1.82 | 8 to 14 |
| New, two planes | 0.977, 0.967 | 78,000 | 22, 85 | 2.23, 1.41, 1.50 | 1.78, 1.87, 1.91 | 29 |
| New, no plane | 0.977, 0.967 | 78,000 | 112, 413 | | | |

At this size and 384 dimensions the gain is in disk reads alone. The index's CPU is equal, its recall is lower, and building costs more.
