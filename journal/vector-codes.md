# Vector codes, row layout and kernels

All figures are from `SearchBenchmark` (reference text, 768 dimensions, 200 queries of 4 to 30 words) on a busy machine
with a load average of 10 to 150. Recall and counts are exact. Times varied by a factor of two between runs.

## Bits per dimension

The disk budget is about 800 bytes per chunk and replica, scores must be within 0.01, and recall should reach 0.98.
Codes are bit planes, so one kernel serves every width. Full scan of 2,000 chunks, after compaction:

| Bits | Bytes per chunk, all rows | Recall at 10 / 50 / 200 | Largest score error |
|---|---|---|---|
| 4 | 450 | 0.963 / 0.948 / 0.953 | 0.0196 |
| 5 | 546 | 0.978 / 0.971 / 0.976 | 0.0106 |
| **6** | 641 | 0.992 / 0.984 / 0.988 | 0.0058 |
| 7 | 740 | 0.993 / 0.992 / 0.993 | 0.0027 |
| 8 | 835 | 0.996 / 0.995 / 0.995 | 0.0017 |

Four and five bits break the score bound, and seven leave nothing for uncompacted data. A cluster with 700,000 chunks
had 505 and 522 MiB on its two vector nodes after 200,000 edits, which is about 770 bytes per chunk.

## One row for each chunk

Chosen by estimate; a row for each document was not built. It would be read and rewritten twice for each edit, at 5 KB,
and compacted at that size, while there are eight edit applications for each search. A row for each chunk writes about
1 KB. Its price is a scan of 0.3 to 0.6 µs per chunk. Keying by slot lets an edit overwrite a key.

Blocks of 4 KiB instead of 16 KiB made no clear difference to reranking at a million chunks (7.8 against 8.3 ms at
`top_k` 10, 14.0 against 14.1 at 50) and slowed the scan of 10,000 chunks (9.2 to 10.2 against 5.3 to 7.3 ms).

## The Vector API before it is compiled

On an 8-core machine with 11 nodes, every search failed for about 100 s after the first one. Nanoseconds per operation:

| | Score a full code | Encode a vector | Cluster an entry |
|---|---|---|---|
| Vector API, stopped at tier 3 | 93,000 | 440,000 | 5,200,000 |
| Scalar, stopped at tier 3 | 3,500 | 29,000 | 70,000 |
| Scalar, C2 | 1,300 | 11,000 | 18,000 |
| Vector API, C2, AVX2 | 330 | 11,000 | 16,000 |
| Vector API, C2, AVX-512 | 80 to 160 | 10,000 | 11,000 |

The first fix was a warm-up of fixed length at start. It does not know whether the compiler has finished, and a long
compile queue is exactly the bad case. The kernels are now scalar until the SIMD form is measured to be faster.
