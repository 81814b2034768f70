# The scan of a shard of 15 million chunks

**Problem.** A workspace of 60 million chunks may cost about 12 ms of vector CPU for a search, so 3 ms in each of four shards. At `86e588d5` a shard took
5 to 6.4 ms on the machine below, for 345,000 codes at recall 0.956. **The target was not reached:** a shard now takes about 4.5 ms, so four take 18 (extrapolated).

| Five passes each, both builds running side by side | Recall at 10, 50 | Codes | ms at 10 | ms at 50 |
|---|---|---|---|---|
| `86e588d5` | 0.956, 0.959 | 350,000 | 5.2, 5.2, 5.2, 5.2, 4.3 | 5.9, 5.9, 5.1, 5.5, 5.7 |
| Now | 0.955, 0.959 | 352,000 | 5.1, 5.1, 4.2, 3.5, 4.1 | 5.7, 5.2, 4.0, 4.1, 3.6 |

**Method.** A throwaway program held one true shard: 14.97 million chunks of reference text, one residual plane and 29,313 lists. It had 600 queries from all four
shards, float32 ground truth and the gateway's candidate counts, and weighed the shard's j-th result by its chance of being among the merged ones. Times are thread CPU
without full codes, on 4 cores of a virtual machine whose 32 AMD EPYC cores had a load of 40 to 140. They varied twofold with that load; counts are exact.
The hard case is 400,000 pieces of Java documentation comments and manual pages, with the fake embedder.

## Roofline

A search reads 56 bytes of each of 350,000 postings, in 1,600 ranges. One core read such ranges at about 13 GB/s, so the heads alone take 1.5 ms. They are now a third of a search, the
kernel 18%, ranking 22% and tails 9%. Java has no prefetch instruction, and a load that misses blocks retirement, so the reads and the kernel do not overlap.

## Kept

| Change | Gain by itself |
|---|---|
| `ListAllocator`: lists in regions of huge pages. With `glibc.malloc.hugetlb=1`, huge pages held 2.7 of the process's 6.8 GB, about its heap; now 5.7 of 7.4 | Not isolated |
| One kernel call for 128 groups of any lists, with one word of the query in registers for each pass | Not isolated. The kernel kept its share of the profile |
| Reading seven lines in each iteration ahead of the kernel | 7.8 ms, against 8.3 with an array of lines and 10.4 without reading ahead (620,000 codes, alternating) |
| A head margin of 2 standard errors instead of 2.3 | 5,200 tails instead of 7,900, for 0.0015 of recall |
| Scoring 1.35 times the needed centroids instead of 1.9 | 2,000 instead of 2,700, at equal recall |
| Prefetching the centroids' norms | 3%, alternating |
| The stop rule fitted to the positions of true results: secondary lists cost 8 instead of 4, the gap has an offset, and a band's cosine counts | 11 to 13% fewer codes at equal recall in a replay on held-out queries. In searches it only paid for the narrower margin |
| A budget inversely proportional to the outlier cosine | The hard case went from 0.953 and 0.957 (`top_k` 10 and 50) to 0.960 and 0.960, with 118,000 instead of 123,000 codes |

The allocator's holes are counted in the index's size. Lists that are sized once take 169 bytes for a chunk, and lists that grew by inserts 181 to 183. After half of the pages had new topics the regions held
194 bytes for 155 in use, and 186 after the rebuild: a region is returned only when it is empty. `malloc` hid its own holes.

## Without gain

| Attempt | Result |
|---|---|
| A collection margin of 2.75 instead of 3.25 (`c876d981`, reverted in `d021f77b`) | A third fewer candidates at equal recall here, about 2% of the time. It was reverted when six shards of 64 dimensions fell to a recall of 0.976. That failure had a second cause, fixed in `ec5333b2`, and the two were not separated |
| Gradient-boosted trees on 16 or 19 features of a band or posting, as the stop rule | 460,000 and 371,000 codes where the old rule needs 371,000. 30,000 results are too few to learn from |
| Ordering by each posting's cosine instead of 8 bands | 3% fewer codes in the replay |
| Two words in each pass of the kernel | 1 to 2% |
| Reading ahead in two or four streams | 1 to 5% slower |
| Sorting only the nearest 4,000 centroids | 0.05 ms |

**One codebook of 32,768 centroids, with far lists read only to a prefix of their outliers.** A prototype had read 189,000 codes for each shard that way. A shard of this size already has 29,313
lists, and bands are such prefixes. Here 191,000 codes gave recall 0.937, 308,000 gave 0.950 and 507,000 gave 0.965, and even 2.6 million gave only 0.987. The difference from the prototype was not found.

**Ranking once for all shards** was not built. It could save three quarters of the ranking, 16% of the scan. It needs a further serial call, and one codebook on all eight replicas, although
erasure renews each replica's codebook on its own schedule.

**Wrong guess:** that reading tails later changes nothing but time. The yield is the share of the best estimates that the last 40% of the codes found, and late tails counted as late
finds. The mean yield crossed its threshold, and searches read twice the codes. A candidate now carries the count at which it was scanned.

## Codebooks for an import

An index trained again at each doubling, on an eighth of the cores. An import outran the rebuild, so one training ended after the import and another followed. At 1.2 million chunks:

| Chunks in a list | Samples for a centroid | Recall at 10, 50 | Codes | ms |
|---|---|---|---|---|
| 1,024 | 64 | 0.965, 0.966 | 171,000 | 1.8 |
| 512 | 64 | 0.962, 0.964 | 125,000 | 1.7 |
| 128 | 32 | 0.957, 0.955 | 69,000 | 1.3 |
| 128 | 16 | 0.958, 0.958 | 80,000 | 2.1 |
| 41, from the codebook of 15 million | | 0.966, 0.970 | 105,000 | 5.5 |

The cost is flat from 128 to 1,024, so during an import a codebook is now sized for four times the entries, and lasts for eightfold growth. Short lists got a larger budget after these runs. A codebook
may be 40 times too large, so that the eight parts of a split keep it. The last row is the price, until such a part has grown.

## Writes

Encoding moved from the replica's loop to workers. In a profile of three nodes on 4 saturated cores, with 2,000 edits/s to one workspace of 300,000 chunks, a replica spent for each edit
29 µs encoding and 23 applying on workers, and 24 on its loop, of which the index had 1.3. All of that used to be on the loop. Reading the thread's CPU time takes under 1 µs for each edit and replica.
The text replica's loop took 64 µs, so it saturates first. The rate of 30,000 edits/s was not run.
