# Residual codes, bands and postings for large workspaces

**Problem.** The index of `b9ccd7d` was on the heap, scored 370 to 1,150 full codes for a search, each a disk read at the real
size, and tested a filter entry by entry.

**Method.** 200 queries of 4 to 30 words, recall against float32 brute force, with the gateway's candidate counts. Counts are
exact. Recall at 10 has a sampling error of about 0.005. The machine was shared and overloaded, so no times are given. The
comparisons used a throwaway program with 8 chunks for each page. `benchmarks/vector-index` uses the benchmark's pages, and
its figures are in [vector-residual-planes.md](vector-residual-planes.md). No size above 10 million chunks was run.

## Old and new

Each cell has the old value and then the new one. Full codes are plain, except with the common component.

| Data | Recall at 10 | Recall at 50 | Sign codes at 10, thousands | Full codes at 10 | Full codes at 50 |
|---|---|---|---|---|---|
| Reference, 100,000 | 0.971, 0.980 | 0.971, 0.981 | 38, 57 | 224, 161 | 551, 500 |
| Reference, 1 million | 0.971, 0.966 | 0.970, 0.969 | 146, 121 | 368, 160 | 928, 545 |
| Reference, 4 million (a 10% smaller budget) | 0.966, 0.958 | 0.969, 0.963 | 385, 227 | 504, 218 | 1,154, 634 |
| all-MiniLM-L6-v2, 100,000 | 0.983, 0.983 | 0.981, 0.975 | 28, 17 | 175, 78 | 570, 274 |
| The same text, fake embedder | 0.962, 0.956 | 0.959, 0.960 | 46, 38 | 100, 65 | 383, 269 |
| Unrelated similarity 0.8, 300,000 | 0.968, 0.974 | 0.968, 0.977 | 69, 67 | 251, 164 | 656, 462 |
| Random vectors, 200,000 | 0.898, 0.934 | 0.862, 0.939 | 205, 274 | 2,150, 8,147 | 2,600, 8,600 |
| 1 million, filter passes 1% (a smaller budget) | 0.983, 0.972 | 0.985, 0.950 | 537, 26 | 154, 94 | 525, 348 |
| 1 million, filter passes 0.1% | 0.987, 0.987 | 0.983, 0.983 | 926, 8 | 122, 83 | 311, 244 |

The real text is the JDK's documentation comments in pieces of up to 400 bytes. The 0.950 in the last row but one is why a
selective filter now gets a budget 1.5 times as large.

Residual signs give the gain in full codes, and bands with the stop rule the gain in sign codes. A sign code costs more than
before, because bands are short and each estimate needs three weights. With full codes in memory, a search of a million chunks
was no faster than before. Building costs up to twice as much, since a residual needs the decoded vector.

## Stop rule and codes, at 4 million

| Change, each by itself | Recall at 10, 50 | Sign codes, thousands |
|---|---|---|
| Fixed budget | 0.941, 0.947 | 148 |
| Budget times 1.67 | 0.955, 0.958 | 215 |
| Budget times 20 | 0.974, 0.976 | 1,176 |
| **Double the budget while it changes over 9% of the best 50** | 0.958, 0.963 | 227 |
| Gap to the power 2, not 4 | 0.937, 0.941 | 113 |
| Gap to the power 6 | 0.948, 0.951 | 196 |
| Score exponent 10, not 7 | 0.952, 0.953 | 165 |
| Secondary lists at half the cost | 0.944, 0.949 | 162 |
| Twice the sample and a three times wider centroid lookup | 0.949, 0.952 | 148 |
| **Doubling, with refined full codes** | 0.972, 0.974 | 227 |

- Other exponents move along nearly the same curve. Doubling gains nothing on this data either. It is kept for queries unrelated
  to what a filter passes: at 1 million it raised their recall from 0.888 to 0.941.
- Six bits cap recall at 0.975, and eight at 0.989. Refining only from 1.5 million chunks spares the disk of other workspaces. At
  10 million, recall at 10 went from 0.949 with 366,000 codes to 0.964 with 312,000. A smaller budget gave 0.956 with 268,000,
  but left one filter shape at 0.950.
- **Wrong guess:** that one of four shards could judge by its best 16 and read much less. It read 0 to 17% less, at lower recall.
  So four shards of 15 million should read about 1.5 million codes (extrapolated), twice what a prototype had suggested.
- Lists of 256 and of 512 gave equal recall for equal codes. The longer ones have half the centroids.
- SIMD loads straight from native memory were no faster than copying 64 postings to an array first, and touching every cache
  line ahead was no better than touching four.

## Changing the centroids

| Option | Verdict |
|---|---|
| Split and refine single lists, as before | A residual changes with its centroid, so each step would read hundreds of scattered full codes |
| Build a second index and swap | Twice the memory |
| Train anew, and move entries in key order | Chosen. Reads are sequential, and retraining at each doubling at most triples the encoding |

Only the codebook is stored. Storing postings would add 170 bytes to each copy of a chunk. The price is that a restart, split
or move assigns every vector again, which is four fifths of a build.

A centroid of one page's chunks reveals that page, so an erasure deletes the stored codebook. A codebook from a peer is never
stored, because the two nodes' erasure intervals would add up.

## Postings

A tree with a node for each value would take about 100 bytes for a distinct attribute value, and a cache miss for each in a range.
Blocks of up to 256 sorted terms avoid both. Removing a document's postings directly would need a copy of its readers, so
changed access gives it a new ID, and a sweep purges old IDs.

A filter that passes only topics unrelated to the query remains expensive: 4,700 full codes at 10 million, against 220 without
a filter. Its best scores lie within the error of a sign code.

## Failures

- The first version took the memory plan's default for `vector.index_cache_size`, a heap share, as a configured limit on memory
  outside the heap too. No test noticed.
- On an overloaded machine, `hot-split` with 860,000 chunks at 2,000 writes/s refused 130,000 writes. The cause was not
  established. At 300 writes/s and 330,000 chunks it had no failed write and no violation.
