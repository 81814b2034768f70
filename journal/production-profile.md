# The production profile

## Problem

The published figures held for vector search on newly loaded pages, with short IDs, plain words, no TLS and nothing in the background.
`--search-mode hybrid` existed, but its recall was that of separate vector searches.

## Text

The comparison is with the distinct paragraphs of four Debian packages: `debian-handbook` (English), `git-doc`, `postgresql-doc-15` and
`python3.11-doc`, 15 MB in all. Times are those of the analyzer of `bf7e083`, in CPU µs for 800 bytes, the best of six alternating rounds on a busy machine.

| | Reference | `prose` | The manuals together | Each manual |
|---|---|---|---|---|
| Terms in 800 bytes | 121 | 141 | 140 | 136 to 144 |
| Distinct words in 10,000; 100,000; 1 million | 2,035; 10,974; 43,786 | 2,033; 10,630; 39,974 | 2,000; 9,401; 32,730 | |
| % of words over 8 bytes; over 16 | 0; 0 | 13.2; 0.35 | 12.9; 0.57 | 10.3 to 13.6; 0.34 to 0.71 |
| % identifiers; with digits; not ASCII | 0 | 3.9; 1.2; 0.9 | 3.7; 1.5; 0.8 | |
| zlib's ratio on 4,000 bytes | 0.41 | 0.43 | 0.42 | 0.41 to 0.46 |
| Full analysis | 12.4 | 19.5 | 25.3 | 1.5 to 2.0 times the reference |
| Scan with a query's prefix filter | 2.6 | 9.0 | 17.3 | 3.5 to 7.1 times |

A wrong guess: the reference text was expected to lack vocabulary, but its vocabulary already grows faster than that of the manuals. It lacks word forms. So `prose`
changes only how a word is spelled, and keeps the topics that make the fake vectors cluster.

**`prose` costs the analyzer as much as the cheapest manual, and not as much as their mean.** A first set of weights, with 1.6% of the words over 16 bytes, matched
the full analysis (24.9 against 23.3) but still not the scan (12.1 against 17.4). It was dropped, because it fits one analyzer's cache and not the text. The rest
of the scan's gap is not traced.

`narrow` pads three words with spaces, because the chunker joins short paragraphs. A page then has 5.7 chunks instead of 8.1, and requests are as large as before.
At 2.5 billion chunks in 29 million workspaces, the generator holds 795 MB before its first edit. Edited pages add to that, so that size needs `--age 0`.

## Recall of the fusion

The benchmark reads a workspace twice, for the BM25 statistics and for the scores, and fuses the best `top_k` + 30 of each kind by the documented formula.
It shares the analyzer with the server, and Lucene's rounding of lengths, which is part of the product's score. A chunk that ties at a cutoff may be on either side.
On six nodes with 20,000 aged chunks, the recall was 0.990 to 0.995 in each size class.

## Erasure

| Option | Verdict |
|---|---|
| `bench` requests compactions | Not built. They run four replicas at a time, and have no deadline to which a node could pace them |
| A shorter `erasure.max_delay` | Chosen. It is the timer that runs at the full size, with the interval scaled to the data: 647 s for the scale model |

A pass is a burst, so `benchmarks/scale-model` runs for at least one interval. Only completed passes count, each with its node's size. The interval is at least 5 s,
so a corpus under about 50 MB for a node fails the rule.

## Zones

A node counts both directions of the connections that it opens, by peer address, and the benchmark maps addresses to failure domains. That needs no change of the handshake.
`cut:zone` reuses the scenarios' proxy, which reads frames, and so excludes TLS.

## Release `bf7e083`

```sh
NODE_COMMAND=$RELEASE/bin/worthwise taskset -c 24-31 benchmarks/limit-memory $DIRECTORY 1070 \
    --profile production --size 700000 --warmup 30s OPTIONS
```

Three nodes, the embedder and the generator had 8 of 32 cores, **shared with other work at a load average of 40 to 85**. So CPU times are inflated and latencies mean
nothing. These are single runs in this order, each after a restart with cold caches and compilers, after `--erasure-rate 0 --load-only`. The release has no backup, and
lacks the counters of erasure passes and of bytes by peer. With one node in each zone, all bytes between nodes cross zones.

| `--rate`, `--duration` | 500, 90s | 500, 40s | 500, 40s | 125, 60s | 125, 60s |
|---|---|---|---|---|---|
| `--search-mode`, `--erasure-rate` | hybrid, 20 | vector, 0 | hybrid, 0 | hybrid, 20 | vector, 20 |
| Edits/s served | 43 | 507 | 455 | 127 | 125 |
| % errors | 89.5 | 0 | 12 | 0 | 0 |
| % of answered searches that were `partial` | 13 | 0 | 3.8 | 0 | 0 |
| Server ms for an edit | | 9.6 | 11.9 | 43.9 | 38.6 |
| Disk reads; KB read; KB written | | 4.1; 37; 26 | 13.4; 95; 32 | 75; 1,027; 837 | 58; 882; 724 |
| KB between nodes | | 13.4 | 23.9 | 13.9 | 13.4 |
| Recall by size class, smallest first | 0.998, 0.966, 0.954, 0.959 | 1, 0.991, 0.989, 0.986 | 1, 0.961, 0.943, 0.939 | 1, 0.968, 0.944, 0.935 | 0.994, 0.992, 0.995, 0.993 |

Erasure dominates the last two runs, in which each node wrote 35 and 30 MB/s in all, so above the intended 20. The timer starts a pass early after a slow one.

No run had a violation. In the first, two nodes did not answer `/metrics` in time, so it has no costs. Disk reads can include those of other programs.
Recall had 100 samples for a class in the first run, and 20 or 30 later. The first run left many pages uncertain, which the exact fusion omits from its candidates, so
the fused recall of these runs is approximate. A new cluster with `--size 100000` and no failed write had 0.991 to 0.995, so those pages are the likely cause of the lower values.
