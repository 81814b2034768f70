# An independent check of the promises

## Problem

The history checker in `testkit` was written together with the system, so both can share a misreading. `promise-check/` was written
from the requirements and the user documentation, without the Java or proto sources. Its README lists the 32 checks.

## Design

- Every put and patch has a unique title, so a response names the write that it shows, even one that timed out. No search over
  orderings is needed. The cost is that no patch without a title runs under faults.
- A write with an unknown outcome adds possible values to each field until a response shows it or a later read rules it out.
- Completeness needs the chunks of every text. After the faults, each text that was never read is stored and read back, and the
  embedder supplies reference vectors. The check thus trusts the chunker only as far as the `chunks` check confirms its rules.

## A mistake in the checker

`completeness` first assumed that a response reflects nothing above its `committed_version`, and reported 5 and 8 missing chunks for
seeds 2 and 3. In the four responses that were read in detail, a delete with a higher version was concurrent with the search. The
guarantees allow a search to reflect such a write. The check now considers every write sent before the response arrived, which
removed all 13 reports and under 1% of its assertions. Two unit tests hold the boundary, and the change had a second review.

## The violation that it found

On 2e14934, seed 10: after `kill -9` of all nodes, eight searches of one workspace understated `lag_ms` by about 9 s, the length of
the outage. One said 30,460 ms for a change acknowledged 38,555 ms before the search began. A restarted replica had taken two bursts
of replayed entries for a live leader, and did not count the downtime. 4c380ee fixed it.

It appeared in 1 of 20 restarts of all nodes. The ten earlier runs (seeds 1 to 9, 3 to 11 nodes, one on 2 cores, about 290,000
requests, busy machine) had no violation.

## Final run, on eab4137

All runs had `--timing`. Each passed all 32 checks, at the first attempt on this commit.

| Seed | Options | Duration | Requests | Unknown outcome | Restarts of all nodes |
|---|---|---|---|---|---|
| 10 | `--rounds 2 --interval-ms 30 --set vector.cache_threshold_chunks=1` | 144 s | 35,435 | 92 | 2 |
| 11 | `--full-restarts 8 --interval-ms 50` | 193 s | 29,831 | 175 | 8 |
| 12 | `--full-restarts 3 --pause-ms 40000 --nodes log=3,text=2,metadata=2,vector=2,gateway=2 --set vector.cache_threshold_chunks=1 --set vector.clustering_threshold_chunks=4` | 146 s | 21,212 | 42 | 3 |

A defect that shows in 1 of 20 restarts survives 13 of them about half of the time, so these runs alone do not confirm the fix.

## Edge cases of the API

A one-off script tried malformed IDs, bodies and headers, each limit at and above its value, number comparison, retries,
reopening and scoped keys. No response was unsafe or a 500.

| Observation | State |
|---|---|
| A filter with exactly 100,000 values got 413, because its condition counts too | The documentation and the message now say so |
| A split fails if there is nothing to split | Now documented |
| An empty backlog with a bound of 200 accepts one document of 563 chunks | The bound is tested before the put, so one document can exceed it |
| `PUT W` on a live workspace returns its latest version, and ignores a wrong `If-Match` | The documentation says only that it leaves the workspace alone |
| A range with a number and a string as bounds gets 200 with no hits | Not documented |
