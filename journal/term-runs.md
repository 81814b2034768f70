# Term runs, their search, and estimated vector scores

Hybrid search cost 1.7 to 4 times the CPU of vector search, and Lucene's search grew in proportion to a workspace. The postings now are term runs, which
[the text store](postings-storage.md) writes with each change. Figures are CPU times of `TermRunBenchmark` with the production profile's text, from a machine at a
load average of 50 to 100, where repeated runs differed by up to twofold. The [final ones](../docs/performance.md#keyword-and-hybrid-search) are from an idle machine.

## Format

| Choice | Alternative | Reason |
|---|---|---|
| Titles are among each chunk's terms | Titles as postings of documents, not built | A search would join every matching title across layers, and match counts would be inexact. A changed title costs its document's chunks instead |
| 32-bit hashes, 32 terms in a group | 40 bits and 16 terms (`4afa4e0e`) | 128 against 135 bytes for a chunk of the Linux documentation. In a large run it gains only 2 of 200 |
| Large runs store frequency and length in each posting | Rounded impacts and an array of lengths, not built | Scores stay exact without a second pass, and a cold search reads no array of all chunks. It costs 198 bytes for a chunk, against about 118 in a compact run |

## Analysis

The flat cache and the ASCII path together took 33 to 15 µs for a chunk. A pass that prefetched the cache's entries lost 1 to 3 µs. Counting terms without a branch was not measured
by itself. The Linux documentation took 94 µs, or 44 without its translations, in a single pass that includes compilation. Words that are not ASCII still use all filters.

## One shard of 15 million chunks

An exact search takes 25 ms. The goal was 2.5 ms, and the result is **4.2**.

| Change | ms | Recall | Postings scanned, lookups |
|---|---|---|---|
| Terms in over 1/16 are looked up for the best 1,024; 49 results | 6.0 | 0.999 | 817,000; 3,600 |
| The best 400, and more while they add results | 4.5 | 0.997 | 816,000; 1,900 |
| Instead, scan at most 600,000 or 300,000 postings | 5.6; 8.7 | 0.985; **0.960** | 667,000; 991,000, after restarts |
| 22 results for each of four shards, the best 256, a limit of 4 million | 4.2 to 5.0 | 0.999 | 1,015,000; 1,000 |
| Terms in over 1/32 are looked up | 3.7 to 4.1 | 0.998 | 715,000; 1,500 |

- A limit on the scan is what would make the cost independent of the size, and it broke recall: the best chunks have many terms of medium frequency. So the cost is still linear,
  with a sixth of the exact constant. Postings in the order of their impacts were not tried.
- Raising the threshold early, in proportion to the chunks scanned, took the selection from 7% of the profile to under 1%.
- A `VarHandle` on buffers made some JVMs twice as slow as others. Plain getters, a copy of each page to an array, and unpacking in batches did not show that in a few runs, and were otherwise equal.
- The scan takes about 3 ns for a posting, against 1 for a bare loop of additions. Memory latency was the wrong guess: the copy did not help.
- Sampling the filter first took a filter of 10% from 14 ms to 6.9, and one of 0.01% from 44 to 2.3; the later figures are from the idle machine. At 1% the lookups cost as much as an exact search.

## Estimates in the fusion

A vector's record holds its chunk hash, so an estimate can name its chunk only by a handle. That is enough, because a chunk below the best `top_k` vectors is a hit only as a keyword candidate.
In `RelevanceTest`, no query set lost anything, with the vectors cached or with `storage.memory` at 2 MiB. SciFact was not run. Under the memory limit, recall against the exact fusion was 0.966 to 0.998.

## Phrases

Positions would double the postings. So the shard intersects a phrase's words, and the gateway checks the text that it reads for a hit anyway. A property test found the words whose terms depend on
their neighbors, such as the `C` of `C++`. Those are not required.
