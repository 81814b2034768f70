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

## Zones, cuts, backup and model changes

The list below comes from the requirements and the manual. The code was read only to choose settings that reach each stored format, and
to explain violations.

| Promise | Before | Now |
|---|---|---|
| An acknowledged write survives a crash, and reaches every store | `durability`, `convergence` | Also through lost zones, cuts and power losses. `corpus` audits every document of a workspace that is large enough for segments and checkpoints |
| No deleted or stale hit, no version that goes backwards, no duplicate during splits | Checked | Under the new faults too. `small-workspaces` has more workspaces than the log's cache holds |
| A write applies once or not at all; conditions, source versions, batches | Checked | The same checks judge the new write path |
| Responses state their lag, and are complete unless `partial`; a full backlog refuses; unchanged chunks are not embedded | Checked | Completeness includes phrases, `document_ids` and filter expressions. Hot and autosaved pages have coalesced edits |
| Filter expressions, `phrases`, `document_ids`, `context_chunks`, listing by filter | No | `filters`, `phrases`, `document-ids`, `contexts`, `listings` |
| Service continues without a zone, after a restart beside it, and during a cut in one or both directions | No | `--zones`, `--cut-network`: each workspace must answer a write and a search before the fault ends |
| A throttled write has no effect, and no rate limit refuses a delete or new readers | No | `throttling`, `--flood` |
| Each search uses one model; a change or its cancellation survives faults | No | `model-change`, and `scores` under the model that the response names |
| SIGHUP reloads certificates | No | `certificate-reload` |
| The backup restores a workspace or a cluster | Only `export` | `continuous-backup`. With `--restore-cluster`, the final reads of the history go to the restored cluster |
| Throughput, the search p99, recall, fairness, the rate of coalescing, keys, `recover`, timelines, drains, upgrades, a restore to an earlier time, S3 | No | **Still not checked here** |

All local nodes share one address, so nftables selects a cut's source by the process's group ID. A one-way cut blocks the connections that
one side opens. Dropping one direction of a TCP connection would stop both.

### Runs

They ran on 4 cores of a machine with a load average of 70 to 1,000 on 32 cores, mostly two at a time. Each had splits and, except for the first, the continuous backup.
"Formats" are the README's settings for indexes, segments and file copies.

| Seed | Commit | Options | Requests | Unknown outcome | Result |
|---|---|---|---|---|---|
| 1 | before 425a2246 | `--url`, with `kill -9` of all nodes and of one | 12,597 | 90 | The two mistakes of the checker below |
| 101 | before 425a2246 | 3 zones, cuts, TLS, one model change | 41,152 | 212 | The first mistake. The record passes the corrected check |
| 1 | 425a2246 | The short run | 21,630 | 72 | Passed |
| 102 | 425a2246 | 6 nodes in 3 zones, cuts, one model change, formats | 39,335 | 202 | Passed |
| 103 | 6cb5101f | 2 rounds, repeated model changes, 10,000 small workspaces | 33,952 | 338 | **`exact-ranking`: one search** |
| 104 | aa5ac8fb | 3 zones, cuts, floods (throttled 10 times), repeated model changes | 29,592 | 260 | Passed |
| 105 | aa5ac8fb | 4 nodes, flipped bits, repairs, repeated model changes, formats, restore of the cluster | 24,172 | 157 | **`exact-ranking`: one search** |
| 106 | 53657d4b | 11 nodes with separate roles, a pause of 40 s, repeated model changes | 32,687 | 421 | Passed, through minutes in which other programs stalled the disk |
| 107 | 53657d4b | 3 zones, cuts, TLS, `--timing` | 41,606 | 438 | Passed. A first attempt timed out in `cluster start` during that stall |
| 1 | 53657d4b | The short run | 20,746 | 128 | Passed |

### The violation: a new title dropped a hit with a context

In both records, an exact vector search with `context_chunks` overlapped a put that changed a page's title and kept the chunks concerned. The
response was not `partial`, and lacked those chunks, in seed 103 the best of the workspace. `ContextReader` moves a hit to the text store's newer row, and
removed it whenever the title differed, because keywords could have matched the old one. It did so in the mode `vector` too. It now tests the moved hit
as the join tests a new one (53657d4b). The five cases of `ContextSimulationTest.unchangedChunkSurvivesANewTitleDuringTheSearch` fail without that.

The search in seed 103 came just after a switch of the model, which was the first and wrong suspect. The defect needs no fault, only a slow search, so
the overloaded machine helped to find it. It showed in 2 of the 7 earlier runs, so the later ones alone do not confirm the fix.

### Mistakes of the checker

- `keyword-matches` required a query word in the title of a hybrid hit without text. With `phrases`, any chunk that has them is eligible, so the rule now exempts those
  searches, and `phrases` judges them.
- `splits` compared with a status from just after a restart of all nodes. A new controller leader lists no store shards of a partition that has
  not reported yet. The check now waits for them.

### Real power losses

Three nodes on three machines lost power, and with it their unsynced writes, six times together and three times singly in 420 s, while a fourth machine ran the check
with `--url` (commit 46f8446f, seed 41). They flushed rows every 3 s, and had write buffers of 1 and 2 MiB, index thresholds of 200 and 1,000 chunks, a
checkpoint of the write-ahead log every 4 MiB, and file copies. The cluster was founded by one seed, so each node had a history file, although none was written near a power loss.
A split or a compaction started 15 s after each previous one.

Of 75,693 requests, 227 had an unknown outcome. All 42 checks that apply passed, including the audit of 91,773 documents by record, text, title and vector.
`verify` was clean, no node logged corruption, and vector indexes were restored from their checkpoints.

### After the last change of 0.2.0

Five runs on new seeds, at once on 32 cores, checked `b6025ec2`. No product code has changed since. None had a violation.

| Seed | Cluster and faults | Requests | Checks passed |
|---|---|---|---|
| 5574131 | Six nodes in three zones, network cuts, a change of model, a restore of the cluster | 24,367 | 48 |
| 5574132 | Three zones with TLS, network cuts, and the timing checks | 28,116 | 51 |
| 5574133 | Floods, 10,000 small workspaces, changes of model | 28,138 | 49 |
| 5574134 | Eleven nodes with separate roles, pauses of 40 s, changes of model | 32,146 | 49 |
| 5574135 | Five nodes, flipped bits, three restarts of all, a restore of the cluster | 31,702 | 47 |
