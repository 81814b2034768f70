# What the correctness fixes cost

## Speed

Release `e4d6857` and the fixed code (`439a1094`) ran alternately, three times each, on one otherwise idle virtual machine with 32 AMD EPYC cores.

```sh
bin/worthwise bench --nodes all=3 --set node.memory=8GiB --size small --rate 2500 --warmup 30s --duration 45s
```

| Median and range | `e4d6857` | Fixed |
|---|---|---|
| Chunks/s in the bulk load | 91,055 (84,193 to 91,501) | 84,429 (79,625 to 89,683) |
| Server µs for an edit | 1,171 (1,161 to 1,268) | 1,234 (1,161 to 1,405) |
| Write p99 in ms | 63.9 (63.9 to 64.8) | 64.4 (64.4 to 64.5) |
| Search p99 in ms | 34.8 (34.3 to 39.7) | 35.1 (34.5 to 37.5) |
| From acknowledged to searchable, p99 in ms | 297 (208 to 306) | 304 (296 to 306) |
| Disk bytes for a chunk after the run | 3,963 (3,960 to 4,049) | 4,015 (4,006 to 4,029) |

No run had an error or a wrong answer, and each met every rule but the duration of 5 minutes. The ranges overlap, but the bulk load was slower in each pair,
by 7% at the median. An earlier comparison at 500,000 chunks gave 1,365 µs for an edit against 1,210. So the fixes probably cost 5% to 13% more CPU.
Each group commit now takes two fsyncs in a row, which this machine's disk hides; a slow disk will not.

We repeated the comparison after further fixes, with `3a5d5623`, and again no run had an error or a wrong answer. We did not keep its load rates.

| Median and range | `e4d6857` | `3a5d5623` |
|---|---|---|
| CPU seconds of the whole machine for a run | 936 (861 to 936) | 915 (822 to 915) |
| Write p99 in ms | 64.4 (64.0 to 64.6) | 64.4 (all three) |
| Search p99 in ms | 35.7 (35.5 to 39.2) | 35.7 (35.2 to 36.4) |
| From acknowledged to searchable, p99 in ms | 306 (302 to 313) | 302 (296 to 314) |

The last comparison, with `a61104db`, had no error or wrong answer either. The host was busier, and CPU time rose with the time that a run waited for it.

| Median and range | `e4d6857` | `a61104db` |
|---|---|---|
| CPU seconds of the whole machine for a run | 875 (849 to 1,092) | 1,028 (898 to 1,029) |
| Write p99 in ms | 64.6 (64.3 to 65.1) | 64.7 (64.6 to 64.8) |
| Search p99 in ms | 35.5 (34.4 to 40.0) | 35.9 (35.8 to 36.1) |
| From acknowledged to searchable, p99 in ms | 296 (288 to 314) | 316 (314 to 318) |

On one node of 512 MiB with 128 partitions and fsyncs of 20 ms, `0a569b7f` acknowledged a third as many writes as `e4d6857`. That was one run each on a busy machine, and its cause is unknown.
The [repeated flush](bugs/flush-returns-before-rows-are-durable.md) is probably not it: in one more pair of runs, the code before that fix acknowledged fewer writes than the code after it.

## Availability

Where the system used to guess, it now waits and names the cause. Each file in `bugs/` has its own cost. The largest are:

- One voter with a low disk stops the puts of every partition that it votes in.
- A cluster waits for an operator after all data directories were emptied or restored, and so does a new one with a copied secret.
- A group waits for an operator if one WAL entry is damaged on a majority, or if the source of an empty replica loses its disk during the copy.
- So does a partition whose unflushed writes depend on a row that is damaged on every replica.
- The gateways of a second cluster answer 503 while a recovered one reaches it, even if that recovery was a mistake.
- A store node exits after 60 s in which its whole disk fails.
- A revocation gets 504 while a gateway is down and not drained.
- A search is `partial` whenever a lagging store cannot resolve one of its candidates.

## Formats

The node protocol, the log's rows and record files, the controller's rows and the keyword postings have new versions. So the upgrade stops the whole cluster,
rebuilds the postings, and cannot be undone without a copy of the data. The [changelog](../CHANGELOG.md) has the steps.
