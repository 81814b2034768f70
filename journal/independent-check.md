# An independent check of the promises

## Problem

The history checker in `testkit` was written together with the system, so both can share a misreading. `promise-check/` was written
from the requirements and the user documentation, without the Java or proto sources. Its README lists the checks.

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

## Runs on eab4137

All runs had `--timing`. Each passed all 32 checks, at the first attempt on this commit.

| Seed | Options | Duration | Requests | Unknown outcome | Restarts of all nodes |
|---|---|---|---|---|---|
| 10 | `--rounds 2 --interval-ms 30 --set vector.cache_threshold_chunks=1` | 144 s | 35,435 | 92 | 2 |
| 11 | `--full-restarts 8 --interval-ms 50` | 193 s | 29,831 | 175 | 8 |
| 12 | `--full-restarts 3 --pause-ms 40000 --nodes log=3,text=2,metadata=2,vector=2,gateway=2 --set vector.cache_threshold_chunks=1 --set vector.clustering_threshold_chunks=4` | 146 s | 21,212 | 42 | 3 |

A defect that shows in 1 of 20 restarts survives 13 of them about half of the time, so these runs alone do not confirm the fix.

## Autosave edits

The workload had at most 6 paragraphs in a page, and no moves, undos or whitespace edits. Longer pages in its workspaces would have
filled their backlog of 40 chunks and displaced the other writes, so the autosave clients have their own workspace and random streams.
They send no `min_version`, which would raise the number of late edits that `searchable-delay` tolerates.

`read-content` and `hit-content` already rejected a wrong text, with one gap: a patch after a timed-out put has two possible texts,
and each response could match a different one. `version-text` requires one text for all responses of a version. It rejects seven
edited records in the unit tests, two of which pass every other check.

One short run on 57e251f (seed 1, 8 shared cores, no `--timing`) passed all 31 checks: 16,270 requests, 57 with an unknown outcome.

| In the autosave workspace | Count |
|---|---|
| Acknowledged puts, patches, deletes | 790, 147, 23 |
| Those that overlapped in time with the page's previous acknowledged write | 159 |
| Puts by difference from the previous put: change, earlier text, insert, removal | 226, 112, 101, 88 |
| Move, whitespace, duplicate, none | 69, 68, 61, 59 |
| Reads with a text, hits | 547, 7,919 |

In a copy of that record, one space became a tab in one read and in one hit. `version-text` reported exactly those two lines, and
`read-content` and `hit-content` one each. The record has 132 MB, and its check fits in a heap of 250 MB.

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

## After deltas

The full form (`--seed 7 --rounds 3 --pause-ms 40000 --timing`, eleven nodes) passed all 33 checks at `ebbd260`, over 63,558 requests.

## After release 0.1.0

The history model keeps one source version for a document, so ordered patches did not fit it. They and the other new promises got
probes instead: a probe is the only writer of its workspace, retries until it knows each outcome, and records the expected result.

The first erasure probe searched files for the bytes of high-entropy text. It found no removed value, but also only 9 of 28 live
ones, because Zstandard codes literals. After decoding frames it found 28 of 28 and still none of 603 removed ones. It now must find
every live value. It does not look for vectors.

| Seed | Violation | Cause | Test |
|---|---|---|---|
| 25 | `compact` never ended | A `kill -9` left a RocksDB manifest and a temporary file with the same number. RocksDB deleted only the latter, and the eraser waited for the former. An orphaned manifest alone did not reproduce it | `DatabaseErasureTest.deletesManifestThatCrashLeftBehind` |
| 25 | A node with flipped bits never became ready | One flip changed a manifest record's type from 1 to 5, on which RocksDB 11.8.1 loops forever | `RocksManifestTest` |
| 26 | Unchanged text got `backlog_full` | Admission compared it with an unapplied put that an earlier patch in the batch made fail | `BackpressureTest.fullBacklogIgnoresAPutThatAnUnappliedOperationMakesFail` |

Admission still predicts from a document's last unapplied operation in each entry, so a longer chain of conditional writes can get a
429 that a retry does not.

### Tests that had become less strict

| Test | Change since the release | Now |
|---|---|---|
| `HaltDuringFlushTest` | Lost in a move between modules | Restored |
| `UnsentResponsesTest` | Deleted with its class, and the successor's deadline had no unit test | `HttpConformanceTest.chargesUnreadResponseAndClosesItsConnection` |
| `RandomFaultTest` | Every read was compared with an expectation up to 20 ms old | Immediate reads as well |
| `NetworkThreadsTest` | Allowed 192 ms of tasks instead of 50 ms | 67 ms, the least that three of Netty's checks of the quantum allow |
| `EmbedderFaultsTest` | No longer edited another workspace beside a refused chunk | Restored |
| `CodeIndexTest`, `PlannerLoadTest` | More than 1 task instead of 8; 6 or 12 shards instead of 15 | Restored |
| `PlannerTest` | Checks three splits instead of all, by design | Also requires that they use all nodes |
| `SearchTest` | Under 20 evictions instead of none | No index is evicted. The bound stays for sections, of which 9 are |

## Keyword and hybrid search

The check sent only vector searches. Three more clients and the autosave clients now use every mode, so the earlier traffic is not
displaced. The check does not reimplement the analyzer: a chunk must match if it or its title has a query word or an inflection, and
may match only if it has the word as a substring. Titles got words that no text has. A short run has about 730 answered searches in
each new mode, with about 50 hits of documents without text.

The erasure probe could not see postings, which hold only pairs of its ideographs. Each value now ends with a word that is indexed
whole. In one run, the scan found 42 of 42 live words in the files of the postings.

### Runs on 3ddd9974

Each ran once. "Thresholds" are the README's settings for vector indexes and file copies; only seed 9 had its `repair.delay`. The last
column has the highest counters of one process, sampled every few seconds.

| Seed | Options | Machine | Requests | Unknown outcome | Checks passed | Searches of postings, of vector indexes; file copies |
|---|---|---|---|---|---|---|
| 6 | `--rounds 3 --timing`, thresholds | 8 cores | 50,724 | 225 | 42 of 42 | 1,882, 2,302; 36 |
| 7 | `--rounds 3 --pause-ms 40000 --timing`, eleven nodes with separate roles | 8 cores | 72,168 | 172 | 41, then 42 of 42 | 4,826, not read; 0 |
| 8 | `--rounds 3 --nodes all=5 --flip-bits` | 8 cores | 82,951 | 346 | 40 of 40 | 2,257, not read; 0 |
| 9 | `--nodes all=5 --flip-bits --pause-ms 40000`, thresholds | 8 cores | 52,625 | 100 | 40 of 40 | 1,891, 2,850; 33 |
| 32 | `--full-restarts 3 --interval-ms 40`, postings from 16 chunks, file copies, flushes every second | shared | 40,911 | 131 | 40 of 40 | 3,963, 0; 25 |
| 1 | The short run | 2 shared cores | 21,700 | 205 | 40 of 40 | 1,681, 0; 0 |

Seed 7 first failed `keyword-matches` with 2 of 18,303 assertions, by a mistake in the checker. An edit had made `résum🚀s`, whose
first word is the stem of the query `résumé`. The check now accepts that stem at the end of a word, and the same record passes.
Its first attempt did not start, because a port was in use: the default range overlapped that machine's ephemeral ports.

### Power loss

Three nodes on three machines of 4 cores lost power together eight times, which dropped their unsynced writes, during `scenario
random-faults --external-faults --write-rate 500 --duration 6m --dimensions 64` from a fourth. The run had 14 splits and 13 compactions,
and thresholds low enough for postings, vector indexes and segment files. Of 292,812 operations, 127,185 were acknowledged writes, and
37,968 got 429. There was no violation, `verify` found no difference in 9,218 documents, and no node logged corruption.

### Changed tests since dc7c44bc

| Test | Change | Now |
|---|---|---|
| `SearchSimulationTest.unansweredFeedPollsDoNotStallASearch` | Its 200 ms began 150 ms after the write | Also without that delay, when it requires one stalled poll instead of two |
| `CodeIndexTest`, two tests | 576 dimensions instead of 256 | Both |
| `ScenarioTest`, `resize` | 2 writes/s for each core instead of 50 | 50 from 8 cores, where 3 of 3 runs passed. **Still weaker below:** on 4 cores, 1 of 2 runs at 50 had 11 failed writes |
| Tests of local clusters below 4 cores | The launcher sets a leader timeout of 2 s instead of 400 ms | **Still weaker** on such machines |
| `SearchTest.largeWorkspacesDoNotEvictEachOthersFullCodes` | 27 MiB instead of 18, and the first 20 rounds are exempt | **Still weaker.** With the old inputs it had 26 evictions, all in those rounds, and 35,771 cached vectors instead of over 128,000, because residual planes now share the cache |
| `SearchApiTest` | `lag_ms` only has to be positive | Its lower bound moved to `SearchSimulationTest`, in virtual time |
| `PlannerLoadTest`, `CopyBudgetTest`, `PartitionStateTest`, collection in `ExtentDatabaseTest` | New expected values for new designs | As tight as before |

The lower rate of `resize` and the longer leader timeout were reverted after this review. The short `resize` therefore fails again on 2 cores,
and sometimes on 4, until cold nodes need less CPU.
