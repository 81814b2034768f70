# Comparing with PostgreSQL and OpenSearch

The CPU and disk targets are multiples of the best peer's figures, so a badly tuned peer would fake a gain. The first
estimates (530 edits/s per core for PostgreSQL, 78 for OpenSearch) came from 384 dimensions and 500,000 chunks. The
reference workload has 768 dimensions, and its recall rule turned out to decide both peers' configurations.

Every run below is a single one on an otherwise idle 32-core AMD EPYC virtual machine, with 1 million chunks (150,000 in
the large workspace), and 25 to 35 s measured after a warm-up of 10 to 50 s.

## Design

- **One harness.** The peers implement `SystemUnderTest`, so they get the same arrivals, response checks and recall
  measurement. The checks found a real driver bug at once: OpenSearch scores a cosine as `1 + cos` in a script and as
  `(1 + cos) / 2` in an HNSW search.
- **A page row and chunk rows.** A hit needs the page's version, title and the chunk's offset. Storing them in each chunk
  would rewrite 8 vectors for an edit. They are in the page's row instead, with a 12-byte entry for each chunk.
- **No stale hits from OpenSearch.** It shows deleted chunks until a refresh, which would fail the `deleted` and `stale`
  checks. The driver follows each search with a real-time multi-get of the hits' pages. Without that it would be
  cheaper, but would do another job.
- **A table for each large workspace** instead of a partial index on one table. The index is the same, a generic plan
  can use it, and its vacuum does not delay that of the other workspaces.
- **A new cluster for each run**, so that the idle system cannot vacuum or compact unmeasured while the other runs.
- **Write-ahead logs are left out of the peers' disk bytes.** PostgreSQL's `max_wal_size` of 6 GB is good for its CPU, and
  could add up to 18,000 bytes a chunk on this corpus.

## PostgreSQL

| Index | From (chunks) | Edits/s | Edits/s per core | Recall: large, 2,000 to 100,000 chunks | Search p50 in the large workspace | Ack p99 | Bytes per chunk |
|---|---|---|---|---|---|---|---|
| HNSW, `ef_search` 200 | 20,000 | 4,000 | 567 | **0.819**, 1.0 | 8 ms | 243 ms | 10,286 |
| HNSW, `ef_search` 400 | 5,000 | 4,000 | 385 | **0.902**, 0.961 | 14 ms | **312 ms** | 12,192 |
| IVFFlat, 30 of 387 lists | 5,000 | 6,000 | 919 | **0.867**, 0.960 | 14 ms | 164 ms | 10,728 |
| IVFFlat, 45 of 387 lists | 12,000 | 6,000 | 758 | **0.893**, 1.0 | 20 ms | 153 ms | 9,943 |
| Binary codes, rerank 0.6 x sqrt(`top_k` x chunks) | 2,500 | 6,000 | 561 | 0.979, **0.946** | 59 ms | 247 ms | 9,550 |
| Binary codes, rerank 1.5 x sqrt(`top_k` x chunks) | 4,000 | 6,000 | 462 | 0.991, 0.986 | 75 ms | 155 ms | 9,472 |

Bold figures fail a rule. The plan was HNSW, and the guess that `ef_search` 200 would do was wrong: a query of a few
words has many almost equally near chunks, and both HNSW and IVFFlat miss them. Extrapolated, HNSW needs about
pgvector's maximum `ef_search` of 1,000, and IVFFlat about a third of its lists, or 50 ms a search. The scan of one-bit
codes costs about the same and is the only one that was measured above 0.95, so it is the default. The square root
reranked too many rows in the large workspace and too few in the others; the default is now
8.5 x `top_k`^0.5 x chunks^0.25. The other two remain as `--postgresql-index hnsw` and `ivfflat`.

Searches dominate: the standbys, which replay every write, take only 0.25 cores each. An exact scan costs about 2 µs a
row and a scan of codes about 0.3 µs, so the cost of a search grows with the large workspace. At size `small` and above
the scan of codes loses its advantage, and IVFFlat should be tried again.

Not tried: huge pages (they need a system setting), a pgvector built for this CPU instead of conda-forge's generic
build, HNSW with a larger `m`, HNSW over the binary codes, and other extensions.

## OpenSearch

All runs use int8 vectors and segment replication, and search the primary shards.

| Large workspace | Refresh | Warm-up | Edits/s | Edits/s per core | Recall there | Search p99 | Searchable p99 | Bytes per chunk before, after the edits |
|---|---|---|---|---|---|---|---|---|
| HNSW, `ef_search` 200 | 3 s | 35 s | 2,500 | 213 | **0.837** | **459 ms** | **5.1 s** | 8,731 after |
| HNSW, `ef_search` 1,000 | 2 s | 50 s | 2,000 | 204 | **0.913** | 53 ms | 3.3 s | 4,893, 8,469 |
| HNSW, `ef_search` 2,500 | 2 s | 50 s | 2,000 | 229 | 0.969 | 111 ms | 2.9 s | 5,242, 7,556 |
| Exact scan | 2 s | 50 s | 2,000 | 228 | 0.993 | 70 ms | 2.5 s | 4,091, 6,145 |

The last two ran at the same time, and on another machine than the first two. The exact scan costs the same CPU as an
HNSW search with enough recall and needs less disk, so only workspaces above 200,000 chunks get a graph. Disk use after
the run includes deleted documents and the full source that is kept for recovery until a merge.

Not tried: document replication (earlier about twice as costly), the Faiss engine and the zstd codec (the Maven
artifact has no native libraries, and conda-forge's package no plugins), and gRPC.

## Worthwise during the same period

| Commit | Edits/s | Edits/s per core | Search p99 | Ack p99 | Bytes per chunk | Verdict, duration aside |
|---|---|---|---|---|---|---|
| `baseline` | 4,000 | 421 | 30 ms | 17 ms | 5,014 | passing |
| `baseline` | 5,000 | | | | | the benchmark ended with an exception after 40 s, whose message was not kept |
| `baseline` | 8,000 | 506 | 44 ms | 38 ms | 4,942 | passing |
| `7616401` | 5,000 | 389 | 135 ms | 115 ms | 4,903 | passing, on a contended host |
| `bd62d55` | 10,000 | 825 | 61 ms | 62 ms | 5,403 | passing |
| `2d441f4` | 20,000 | 1,383 | 65 ms | 58 ms | 5,676 | passing |
| `9d3d846` | 25,000 | 1,403 | 387 ms | 407 ms | 5,458 | not passing: latency, and 0.47% errors |

## Result

[The runs of 0.1.0](runs/0.1.0-peers.md) has the later runs. The first alternating runs, of `2e14934`, gave 1,343 edits/s per core against 468 for PostgreSQL and
231 for OpenSearch. That is 2.9 times the best peer, short of the target of 4. PostgreSQL's 468 is below the 561 of its
tuning run, although it reranks fewer rows in the large workspace. Its exact scans of small workspaces were slower too
(search p50 3.8 ms against 2.9 ms), and the runs were longer and on another machine; the cause was not isolated. Against
561, the ratio would be 2.4.

The load generator of `baseline` ended with an exception in two of six runs, early in the warm-up. The one message that
was kept is `NoSuchElementException: No value present`; the likely cause is that it ran out of file descriptors while
reading its CPU time, which `e6fb68c` addresses. No run of a later commit showed it.

## With postings, and OpenSearch in the mode `hybrid`

Single runs of 45 s on 32 cores. The peers ran on `bef381cc` with `--peer-only`, pinned beside another benchmark, **on a contended host** that withheld a fifth of the CPU time. So their costs are too high, and no ratio is sound.

| Case | System | Cores | Edits/s | For a server core | Search p99 in ms |
|---|---|---|---|---|---|
| Cached | PostgreSQL | 20, contended | 5,007 | 430 | 101 |
| | Worthwise, `127e9640` | 32, alone | 19,984 | 997 | **252** |
| | Worthwise | 22, contended | **12,067 of 20,000** | 829 | **1,046** |
| 1,151 MiB | PostgreSQL | 10, contended | 499 | 173 | **10,011** |
| | Worthwise, `127e9640` | 32, alone | 3,990 | 560 | 32 |
| | Worthwise | 22, contended | **2,806 of 4,000** | 262 | **2,045** |
| `hybrid`, 500,000 chunks | OpenSearch | 20, contended | 1,498 | 141 | **1,291** |
| | Worthwise | 22, contended | 11,986 | 723 | **448** |

Against PostgreSQL's earlier 623 and 186 on an idle machine, the ratios are 1.6 and 3.0. The cached figure of Worthwise was 1,393 to 1,531 in the earlier comparison. The cause of the
difference was not isolated. Against OpenSearch the ratio is 5.1, and both missed the latency limit. No run had a violation.

OpenSearch gets both searches in one multi-search, with `top_k` + 2 candidates each and no title. The client fuses their reciprocal ranks, uncounted. Its hits overlapped the exact ranking of Worthwise by at least 0.79.
