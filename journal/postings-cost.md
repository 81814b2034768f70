# The cost of postings for an edit

## Problem

[Postings added](edit-cost.md) 228 µs to an edit and 44 µs to an imported chunk, in two replicas. The budgets were 70 and about 10 µs, and 350 bytes for an aged chunk.
**All three are missed.** An edit's postings now take 0.68 times the CPU, which would be 155 µs on that machine, and an import's 0.81 times, or 36 µs (both extrapolated). A chunk takes 430 bytes.

## Roofline

A chunk has about 105 words and 80 postings. With warm caches, one core analyzes it in 5 µs, inverts it in 2 and merges it in 2. An edit adds 1.3 chunks in each of two replicas, and a chunk
is merged about six times: 2.5 in levels, and 3.2 in collections (estimates). That is 50 µs without a cache miss, and 90 if titles replace their chunks. An import's floor is 14 µs and a merge or two.
In a node, each step takes two to three times as long. So the budgets need fewer passes, and faster loops cannot reach them.

## Results

Two clusters of three nodes, one for each search mode, shared an otherwise idle machine of 32 virtual cores. Old (`4d6e4fb7`) and new (`b323d09c`) alternated, and each run continued on the data of the previous one.
The figures are from async-profiler, and include the warm-up. **The machine was saturated**, so CPU times are nearly twice those of the earlier comparison, and up to 5% of the requests failed in the
mode `vector`, and 9 to 27% in `hybrid`. No run had a violation.

```sh
benchmarks/limit-memory D 1214 --size 1000000 --text prose --ids uuid --search-mode MODE --rate 4000 --warmup 30s --duration 22s
```

| µs | Edit, old | New | Imported chunk, old | New |
|---|---|---|---|---|
| Indexing on the loop | 140; 132; 128 | 95; 91; 84 | 47 | 36 |
| Of that, decompression and analysis | 102; 95; 94 | 61; 59; 51 | 42 | 30 |
| Adding to the buffer | 9; 9; 8 | 8; 8; 8 | 3 | 3 |
| Writing the buffer | 19; 19; 17 | 16; 16; 14 | 10 | 9 |
| Merges | 94; 106; 123 | 62; 69; 65 | 13 | 11 |
| **Sum** | **261; 265; 275** | **180; 184; 170** | **72** | **59** |

| | Old | New |
|---|---|---|
| Reads of blobs for an edit | 2.36; 2.47; 2.57 | 2.12; 2.20; 2.30 |
| Bytes of segments and journals for a live chunk, both copies | 446; 455; 454 | 437; 425; 430 |
| Keyword searches in `hybrid`, µs for an edit; the new build served more of them | 149; 126; 131 | 163; 161; 152, of which 8 to 10 for title changes |
| `hybrid` over `vector`, CPU; understated by the failed searches | 1.34; 1.35; 1.32 | 1.32; 1.21; 1.33 |
| The same for disk reads | 1.23; 1.27; 1.28 | 1.26; 1.08; 1.28 |

The three changes were not measured separately in a node. The figures below are the best of seven passes in one thread.

## Analysis

| Design | µs for a chunk: reference text | Prose | Linux documentation |
|---|---|---|---|
| Every word in a cache of 4 MiB | 6.5 | 6.7 | 11 |
| No cache for plain words; the stemmer only for the endings that it can change | 5.7 | 9.2 | 16 |
| The same, with a cache of 1 MiB before the stemmer (**chosen**) | 4.6 | 5.9 | 13 and 23, in two noisy runs |

**A wrong guess:** Lucene's stemmer was expected to cost no more than a cache miss, and took a third of the time. The gain in a node is larger than here, because there the old cache was rarely in the processor's.
Technical text may have become slower: its identifiers and numbers now share one cache of objects.

## Codes and merges

| Chunks in a run | 4 | 32 | 256 | 2,048 | 65,536 |
|---|---|---|---|---|---|
| Bytes for a chunk: Rice and gamma codes | 254 | 175 | 152 | 129 | 193 |
| One prefix code for gap and frequency, and shorter headers (**chosen**) | 233 | 159 | 134 | 108 | 174 |
| µs to merge a chunk: a term at a time | 3.7 | 2.8 | 2.6 | 2.3 | |
| In flat batches, without a branch for each posting (**chosen**) | 3.3 | 2.4 | 2.1 | 1.8 | |

A term recurs in the next chunks of its document, which Rice codes ignore. A flag for short gaps would have saved 4 to 12 bytes, against an entropy that is 14 to 22 lower (counted, not built).
**A wrong guess:** mispredicted branches were expected to be most of a merge. It is bound by its instructions instead.

Aged postings shrank by only 5%. What remains is mostly outside the codes: 29 bytes of hashes and documents, term hashes in small runs, headers that list their inherited chunks, ended chunks, and 38 bytes of journals at this size.

## Title changes

| Design | Verdict |
|---|---|
| The title as an item, joined with the chunks by each search | Not built. A large workspace would need a page read for each matching title, or lose recall |
| The title in the first chunk only | Not built. A query with one word of the title and one of a later chunk would no longer rank that chunk first |
| Each entry stores the title of its chunks, and searches compare the layers | Not built. It adds 3 bytes to a chunk, and a grown workspace cannot find the differences cheaply |
| Chunks keep their title's terms, and a change stores the difference (**chosen**) | A search still reads one list for a term, and its scores and statistics stay exact |

The difference must be additive, so a title left the length of a chunk, and the frequencies of text and title got separate limits. The feed carries the replaced title, so the replica reads no row.
A large workspace still analyzes the document again: there, one common word could send a search to the pages of 100,000 changed documents. In `RelevanceTest`, hybrid nDCG@10 changed by +0.002 to -0.009.

## Large workspaces

Decoding a list only when it is needed took the construction of a search from 34% of its CPU to 24%, on a busy machine, in three shards of a million chunks. The rest of that profile is flat, and the scan is a fifth.
The cost is still linear in the workspace. A filter that passes almost nothing still reads every page, unless the query has few matches.

Spending the spare recall gained nothing clear. These are single runs of `TermRunBenchmark SHORT 15000000 3801088` on a busy machine, with a filter of 70%, and of 10% in parentheses:

| Scanned terms are in at most | First tier | ms | Recall |
|---|---|---|---|
| 1/32 of the chunks (**kept**) | 256 | 3.2 (4.3) | 0.994 (0.996) |
| 1/64 | 256 | 2.5 (5.0) | 0.994 (0.992) |
| 1/128 | 256 | 4.6 (7.7) | 0.963 (0.978) |
| 1/32 | 128, and an earlier end | 3.0 (4.1) | 0.982 (0.986) |

## Not done

| Change | Estimated gain |
|---|---|
| Analyze in one replica, and send the terms to the other | Half of the analysis, for 400 more bytes between nodes for a chunk |
| Merge postings in levels of four | 20 µs of an edit, for about one more read in an uncached search |
| Eight bytes of a chunk's hash, also in headers | 40 bytes of an aged chunk |
| Splits that carry runs | The analysis of each copied chunk |
| Postings for readers | The pass over all pages under a selective filter |
