# Release 0.1.0: performance against peers and the baseline

On the [reference workload](../../docs/benchmark.md) at 1 million chunks, Worthwise does 3.6 times the edits per core of PostgreSQL
with pgvector, 8.8 times those of OpenSearch, and 3.0 times those of the tag `baseline`.

| Target | Measured | Met |
|---|---|---|
| 4 times the best peer's edits per core | 3.6 times PostgreSQL's | No |
| At most half of the best peer's disk | 85% of OpenSearch's, 66% of PostgreSQL's | No |
| At most 4,000 disk bytes per chunk | 6,371, right after 2.1 million edits of 1 million chunks | Not at this size and rate |

## Figures

Commit `625c3af`, on an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB,
which also ran the load generator. The systems took turns, each on a newly loaded cluster, with 0.24 searches for each
edit. **Each run measured 60 s** after a warm-up of 45 s (55 s for OpenSearch), less than the 5 minutes of a passing run.
Every run met all other [passing rules](../../docs/benchmark.md#passing-rules). A test suite ran during the first 13 s of PostgreSQL's second
run; without that round the ratio is also 3.6. OpenSearch was measured earlier, on another such machine, in turns with `2e14934`.

| System | Seed | Edits/s | Server cores | Edits/s per core | Bytes per chunk | Search p99 (ms) | Ack p99 (ms) | Searchable p99 (ms) | Lowest recall |
|---|---|---|---|---|---|---|---|---|---|
| Worthwise | 1 | 20,000 | 9.3 | 2,158 | **6,371** | 68 | 75 | 360 | 0.971 |
| | 2 | 20,000 | 9.9 | **2,027** | 6,151 | 72 | 79 | 373 | 0.971 |
| | 3 | 20,000 | 10.0 | 2,000 | 6,538 | 80 | 89 | 382 | 0.975 |
| PostgreSQL 18, pgvector 0.8 | 1 | 5,000 | 8.7 | 577 | 9,651 | 62 | 198 | 57 | 0.973 |
| | 2 | 5,000 | 10.2 | 488 | **9,649** | 66 | 221 | 59 | 0.968 |
| | 3 | 5,000 | 8.8 | **568** | 9,521 | 63 | 202 | 57 | 0.972 |
| OpenSearch 3.5 | 1 | 2,000 | 8.6 | **231** | 7,377 | 69 | 166 | 3,404 | 0.992 |
| | 2 | 2,000 | 8.8 | 229 | 8,854 | 68 | 198 | 3,875 | 0.995 |
| | 3 | 2,000 | 8.0 | 249 | **7,485** | 66 | 158 | 3,291 | 0.995 |

Medians are bold. Bytes per chunk count all copies after the run. Before the edits, PostgreSQL used 8,800 and OpenSearch
4,100.

- Each system ran at a rate that it sustains, which need not be its highest. Worthwise batches more under load, so its
  edits per core grow with the rate.
- PostgreSQL's cost depends on the recall rule. With an IVFFlat index and a recall of 0.87 in the large workspace, it did
  919 edits/s per core. Its best single run with a recall near the rule did 561, on another machine of the same size.
  The [journal](../peer-comparison.md) lists the configurations that were tried.
- The peers were not measured at other sizes. They scan the large workspace, so a larger corpus costs them more.

## Against the baseline

The tag `baseline` (`a6c0623`) and `625c3af` took turns at 8,000 edits/s on another idle machine of that size, for 20 s after a
warm-up of 35 s. No run had an error. The current version batches more, which costs latency.

| | Edits/s per core | Bytes per chunk | Search p99 (ms) | Ack p99 (ms) | Searchable p99 (ms) |
|---|---|---|---|---|---|
| `baseline` | 546; 522; 566 | 5,267; 5,179; 5,057 | 44; 57; 32 | 34; 44; 28 | 161; 191; 158 |
| Current | 1,618; 1,570; 1,641 | 5,152; 5,221; 5,253 | 52; 44; 43 | 56; 48; 47 | 336; 315; 312 |

[The benchmark](../../docs/benchmark.md#peers) has the commands, and what each side does.
