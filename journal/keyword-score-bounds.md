# Keyword search by bounds of the scores

The [tiers of the first design](term-runs.md#one-shard-of-15-million-chunks) had a mean recall of 0.998 on the benchmark's passages, and [0 for some plain queries](bugs/keyword-misses-chunks-with-all-words.md).
The search needed a stop rule that holds for every query.

| Option | Result |
|---|---|
| A larger sample | Not built. Any sample of one term's chunks can lack the other term |
| Score every posting | It is `exact`, at 10 to 14 ms for the searches below |
| Block-max bounds | Not built. They need a new format, and a page of 24,576 postings has nearly the highest possible score anyway |
| **MaxScore on windows** | Chosen. It returns the hits of `exact`, needs no new format, and deletes the tiers, the convergence test and the restarts |

`WindowScanner` scans the leading terms of 8,192 chunks, and then handles one further term at a time. It looks a term up if the candidates are fewer than an eighth of its postings in a window, and scans it otherwise.
So its worst case is about that of `exact`.

Plain MaxScore lets the other terms have the whole threshold, and then every leading posting is a candidate. At 3 million chunks, shares of 0.5, 0.65, 0.75 and 0.9 took 1.4 to 1.6, 1.4 to 1.6, 1.9 to 2.0 and 1.9 ms, in two runs each.
The share is 0.55. The cost of a lookup, from 3 to 14 postings, and a smaller pool changed less than the noise.

## Cost

`TermRunBenchmark PROSE 6000000 2097152` gives the CPU time of a shard's search in memory, for 22 results. Release `72dd1221` and this design ran alternately, three times each, on four cores of a machine at a load average of 50 to 90.

| Words; share that passes the filter | Mean ms before | Mean ms after | p99 ms before | p99 ms after |
|---|---|---|---|---|
| 4 to 30; all | 1.91; 1.66; 1.65 | 2.75; 2.94; 2.50 | 10 to 11 | 9 to 10 |
| 4 to 30; 70% | 1.90; 1.54; 1.77 | 3.33; 2.83; 3.16 | 12 to 14 | 10 to 11 |
| 4 to 30; 10% | 3.44; 3.99; 3.48 | 3.72; 3.62; 3.54 | 27 to 31 | 12 to 15 |
| 4 to 30; 1% | 2.60; 3.23; 3.16 | 4.96; 5.55; 6.71 | 9 to 14 | 15 to 25 |
| 4 to 30; 0.01% | 1.00; 0.92; 1.06 | 1.11; 1.32; 1.38 | 2 to 7 | 2 to 3 |
| 1 to 3; all | 3.17; 3.08; 3.82 | 3.98; 4.46; 5.30 | 24 to 31 | 33 to 42 |

A search reads its pages in 3.8 batches instead of 7.3.

## Recall on real text

One node with the fake embedder, against `exact`. There are eight families of queries, each with `top_k` 10 and 50, and with all pages or a quarter of them readable.

| Corpus | Chunks | `keyword` | Lowest mean of a family in `hybrid` |
|---|---|---|---|
| The tester's: Debian's documentation of Linux, Python, PostgreSQL, Perl and Java, a dictionary, and C files | 808,963 | 1 for every family | 0.981 |
| First used after the fix: that of Rust, Erlang, Racket, Qt and GHC, and WordNet | 469,440 | 1 for every query | 0.973 |

Two of the 430 hybrid queries of the second corpus had a recall below 0.5 at `top_k` 10. That was not traced; their vectors are still approximate.

### After the guided vector search

The same method at `2d9effa4`, with one run for each row. In `keyword`, every family had a mean of 1.000. No query in either mode had a recall below 0.5.

| Corpus | Chunks | Lowest mean of a family in `hybrid` |
|---|---|---|
| The tester's | 808,963 | 0.985 |
| The second one, with 850 queries | 469,440 | 0.985 |
| First used now: the documentation of Django, SciPy, pandas, LibreOffice, Boost, Git and Debian, FOLDOC, and Go's source, with 910 queries | 247,438 | 0.987 |
| The same, in two vector shards and two text shards | 247,438 | 0.971 |

At `25cc0285`, the first row had 0.988. The two former queries below 0.5 were not kept, so they remain untraced.

With the extended analysis (`090335d5`), two of the real corpora ran again, the second also after splits. Every family's mean recall was 1.000 in `keyword`, and at least 0.968 in `hybrid`.
