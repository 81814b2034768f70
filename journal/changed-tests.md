# Changes to the tests of release `e4d6857`

**Reviewer:** a second reader (a model), who wrote none of the changes. The review up to `7ea0a46b` is by reading; it ran no test.
[A later one](#changes-after-7ea0a46b) covers the rest.

It covers each removed or changed assertion, limit, timing, workload and seed in the tests, checkers, mutations and harnesses of that
release, and the later changes from `d3602df8` to `7ea0a46b`. It asks whether the old test was wrong, and whether the new one is as strict.

## Weaker

| Test | Change | Verdict | Remedy |
|---|---|---|---|
| Promise check, `checkSourceVersions` | Accepts `stale_source_version` at an equal source version if the stored content differs | The old check was wrong for the repeat of a superseded write. The new one also accepts that code for a different operation that never applied, where the manual requires `source_version_conflict` | Require that an attempt of the same write got 200 or an unknown outcome |
| `BulkClassificationTest` | Its sizes follow the threshold from 32 to 256 KiB. 100 concurrent puts of 64 KiB are no longer bulk | The old case asserted [a bug's cause](bugs/edits-paced-as-an-import.md), and each branch is still covered. But no test shows that an import of such puts leaves other workspaces alone | A simulation of that import, which bounds another workspace's lag |
| `DamagedRowRepairTest.refusesVersionedWritesUntilAnOverwritingRestore` | An overwriting restore repairs the row, instead of a versioned put | The old test asserted [the bug](bugs/damaged-row-accepts-older-writes.md). But it showed that a source version without readers repairs nothing. The new incomplete restore lacks both, so it tests neither condition alone | One overwriting restore with only source versions, and one with only readers. The row must stay marked after each |
| `FakeCluster` | Every node has a history that survives its disk, instead of none | Founding now needs evidence, so the default had to change. But `seedsWithEmptyDisksJoinTheOtherVotersInsteadOfFoundingAgain`, `boundsTheHistoryAndCopiesItToAReplicaWithAnEmptyDisk` and `drainedSeedsThatReturnEmptyJoinTheExistingCluster` were right, and no longer cover a replaced machine | Also run them with `SeedHistory.NONE` on the emptied nodes |
| `FailingInputTest.followerEmbedsWhileOnlyTheOwnerCannotUseTheEmbedder` | Now the 401 case of `DegradedEmbedderTest.followerEmbedsWhileEveryCallOfTheOwnerFails` | The old test was right. The limits are the same, but `countLateEdits` there checks that new pages have a vector, not that the freshness version follows edits of one page | Also compare the freshness version in that method |

The first two remedies were applied. The new simulation, `OverloadSimulationTest.importOfSinglePutsDoesNotDelayAnotherWorkspace`, showed
[a bug that is now fixed](bugs/single-put-import-not-paced.md). Another reader (a model) applied the last three, and the tests passed without a change to the system.

## The old test was wrong, and the new one is as strict

| Test | Change | Why |
|---|---|---|
| `DocumentApiTest`, `BackpressureTest`, `LogModel` | The repeat of an undone write gets 409 instead of 200 | The released manual says so. A repeat that is still in effect must get its first version, as before |
| `KeywordIndexSimulationTest` | 0 dropped candidates instead of 200 | The 200 were [the bug](bugs/hidden-pages-displace-keyword-hits.md). The expected hits are the same |
| `ListingApiTest` | A restored tombstone lacks a field whose source version directly follows the delete's | [Erasure requires it](bugs/tombstone-keeps-title.md). The comparison is still exact |
| `LogCorruptionTest.tableBlockThatNoReplicaCanReadCostsOnlyItsDocuments` | Removes the stores first | It expected a loss although a store had a copy. Its assertions are the same, and a new test has the old workload and allows no loss |
| `UpgradeTest.checkNoReplicaWasRebuilt` | Allows the log line about postings of an earlier release | The released manual requires that rebuild after a change of the analysis. The older fixtures have no postings |
| The same test | Repairs lost pages with an overwriting restore, and expects the refusal of a versioned put | [That put looks like a replay](bugs/damaged-row-accepts-older-writes.md). The bound on losses and the final check are the same |
| `SoleSeedGuardTest` | New nodes no longer let a seed found a cluster. Two cases start with evidence of a new cluster | The old case asserted [a bug's cause](bugs/former-members-start-a-second-controller.md). The case of gateways alone is part of the first test. One assertion went with the parameter `founding` |
| `ControllerServiceTest.rebuildsItsDirectoryInsteadOfPlacingAgainAfterLosingEveryDisk` | Resets the histories first | Empty seeds must not found a controller without the operator. The assertions are the same |
| `TransferFaultTest.reopeningThatACopyMissedIsReported` | Runs without `--overwrite`, and expects the new message | With that option it asserted [the bug](bugs/overwrite-keeps-pages-of-missed-deletion.md). It also checks that the page stays, and `overwriteAppliesAReopeningThatACopyMissed` has the old workload |
| `LowDiskTest` | The erasure that names the disk follows a replacement, instead of a workspace deletion | The old failure was [the bug](bugs/deletion-waits-behind-puts.md). The message and the free space are the same, and the old workload must now succeed |
| `BackupTest` | The line of a deleted workspace has the deletion's version and time | [A restore needs them](bugs/restored-deletion-reuses-version.md). The comparison is exact but for the 13 digits of the time |
| `DamagedRowRepairTest.exportDoesNotListARestoredRowAsUnversioned` | Requires a record with `sources_lost` | The old assertion also passed if the export omitted the page. A new test checks that [a restore carries the mark](bugs/backup-drops-lost-sources.md) |

## Stricter

| Test | Change |
|---|---|
| `UpgradeTest` | The embedder's inputs equal the backlog again. Three more fixtures |
| `SkippedVoterTest` | The epoch equals 2 again |
| `NetworkThreadsTest` | 50 ms of tasks again, instead of 67 ms |
| `TextStoreTest` | Exactly 45 rows, instead of over 40 |
| `CodeIndexTest` | The first 30 searches count again. Under 36 full codes instead of 50, which is still wider than the first bound of 30 |
| `PlannerLoadTest` | Bounds the log's balance on 8 and 12 nodes again. The upper bound is still wider than the first one of 120% |
| `SearchTest` | No round is exempt, and the case of 18 MiB is back. That case still lacks its first bounds on all evictions and on cached vectors |
| `SeedRestartTest` | Two cases without histories must now pass. Former voters must wait if one has a history, and the case without any is still expected to fail. The recorded membership has exactly 2 members |
| `DowntimeLagSimulationTest` | The gateways' clocks are behind too, so they cannot stand in for a store's. The old workload of the expected failure must now pass. The bounds are the same |
| `DegradedEmbedderTest` | More statuses. Only the new case of timeouts waits 30 s longer |
| `AuditLogTest`, `ImportFailureTest` | More invalid inputs, with the same comparisons |
| `DamagedRowRepairTest`, `DegradedEmbedderTest`, `LowDiskTest`, `OverloadSimulationTest`, `SlowTenantSimulationTest`, `SpilledBacklogTest`, `TransferFaultTest` | Cases of fixed bugs are no longer expected to fail, with the same workloads and limits |

[test-review.md](test-review.md#five-weakened-tests-revisited) has the reasons for `CodeIndexTest`, `PlannerLoadTest` and `SearchTest`. Those bounds limit cost, not answers.

## Equivalent

| Test or harness | Change |
|---|---|
| The two fixtures of 0.1.0 | Repacked. Extracted, they differ only by RocksDB's `LOG` files |
| `released-formats.txt` | Describes `e4d6857`, the last release, with that release's format versions |
| The fake embedder's `/stats`, `ScriptedEmbedder` | They skip probe texts by their prefix. Every chunk still counts |
| `SimulatedNode` | The random draws are the same, and a reported defect fails the test by default |
| `SimulatedCluster` | A node has evidence of a new cluster until it records a membership. Each start lacks the history, unless a test calls `keepHistories` |
| `HotSplit`, `Resize` | The same limits. Only the new option `--kill-during-split` lifts the bound on embedded chunks |
| `SalvagedWritesTest`, `TestReplica` | An entry can have several operations, and each outcome is compared. Entries with hints have the new flag `tracks_lost_sources` |
| `TransferFaultTest`, import from a pipe | Runs as a process. The case of the report has no temporary directory, since the pipe is otherwise spooled. Its assertions are the same |
| `ConsoleTest` | The cluster's backlog is limited to 12 chunks per workspace, for a new case. The other assertions are the same |
| Promise check, `ClusterOptions` | Only the parsing of `--set` changed. The default settings are the same |
| `benchmarks/processes.sh` | Creates `new-cluster` at a node's first start only |
| `bin/test-mutations` | Only additions, and none since `d3602df8` |
| All others | Added cases, new constructor arguments, moved methods |

## Changes after `7ea0a46b`

**Reviewer:** another second reader (a model), who wrote none of the changes. It wrote and ran the remedies.

| Test | Change | Verdict | Remedy |
|---|---|---|---|
| `ClusterFaultTest.servesNoStaleHitFromStoresThatAreCutOffFromTheLog` | Over 100 answered searches, with one complete and one partial, instead of over 20 complete ones | The old count included [wrongly complete responses](bugs/lagging-store-drops-a-hit-silently.md). Every hit is still checked. But only a complete response is checked for missing hits, so it was weaker | The cut-off repeats, up to four times, until over 20 were complete. It took two, with 16 and 7. The hits are checked before the counts, so that the mutation `version-check` fails on a stale hit |
| `RecoveryAfterMissedSplitTest.secondRecoveryOfAnOverlappingParent*` | New. It restarts the nodes cleanly before it kills them | It fails without its fix. It also fails without that restart: the child then reports epoch 9 from a database that lacks the first recovery, and the parent takes its range. That needs a setup that counts this recovery in both epochs, which `e4d6857` does not. So the restart is justified, and the rest is [a lead](open-leads.md) | It also checks searches and the number of partitions |
| `SearchTest.largeWorkspacesDoNotEvict*` | Both were marked as expected to fail, for one bound each | Weaker than in the release, because the mark also disabled every other assertion. A bisection found `5259ea50` | A fix of the cache removed both marks |
| `SearchTest.largeWorkspacesDoNotEvictEachOthersResidualPlanes` | With that fix, 1 to 4 plane loads instead of 2 to 4, and a bound on the full codes that a search of each workspace scores | The lower bound was wrong: planes that are never lost need no second load. The new bound checks the planes of each workspace directly, which two loads did not prove. The seed and the workload are the same | None |
| `SlowTenantSimulationTest`, `ImportFailureTest`, `TransferFaultTest` | Three cases are no longer expected to fail | Stricter: the same workloads, and one more assertion | None |
| `PipeSpoolTest` | Unchanged when `PipeSpool` gained the check of a prefix | As strict, but it did not cover the new methods | Cases without a directory, and an assertion on `isCopyComplete` |
| `ConditionalFailoverTest` | Runs three commands against a silent and an answering server, instead of requiring an attempt timeout below 15 s | The old test, which was expected to fail, prescribed a fix that brings back [another bug](bugs/slow-conditional-write-is-abandoned.md). The new one checks the outcome with the default timeouts, and that each write keeps its condition | None |
| `ImportFailureTest.staleReadersNeither*`, `TransferFaultTest.readersOfAStaleLine*` | A line gained `field_sources`, without which it is now resent as a put and not as a patch | As strict: the assertions are the same, and the former inputs run in `tombstoneKeepsTheReaders*` and in the case `put` | None |
| `SeedReplacementTest` | The replaced machine gets its copy of the secret in another directory, instead of under another name | The case needs a node without a history file, and a renamed secret no longer hides that file. The assertions are the same | None |
| `SalvagedWritesTest`, `RecoveryAfterMissedSplitTest` | Their helpers apply the operations as the leader encoded them, and read the membership's index instead of assuming 1 | Equivalent, with added cases | None |
| `SalvagedWritesTest` | Its helper adds the results of the conditions to the hints, as the leader does | Equivalent, with added cases | None |
| `MemoryPlanTest`, `LowDiskTest`, `CutOverConditionTest`, `StoredValuesTest` and others | Added cases, new constructor arguments | Equivalent | None |
| `bin/test-mutations` | A run of 100 seeds ends at its first failure | Equivalent, since one failure detects a mutation | None |
| `bin/test` | 6 GiB of heap for a test JVM on large machines, instead of 3 | No assertion depends on it. `RandomFaultsSimulationTest` later passed with 3 GiB and eight threads, and the lowest heap after collections stayed at 1.2 to 1.7 GiB without a trend | None |

## With timelines, the quarantine and witnessed fences

A second reader (a model) compared the tests with those of `bf7e083`.

| Tests | Verdict |
|---|---|
| `DiscardedFeedTest` | Less strict: it passed without the feed's check for lost versions. A second case now recovers as an earlier release did, and fails without that check |
| `CompetingRecoveriesTest`, `AbandonedStoresTest` | The deleted cases tested halts and `abandoned_recovery`, which are gone. No remaining case searched without `min_version` during the rebuild, so both classes do that again. Nothing tested a second cluster from before the upgrade, which kept serving; `AbandonedTimelineTest` does now |
| `LostNodeRecoveryTest`, `IncompleteRecoveryTest`, `LostPartitionTest`, `RecoveryAfterMissedSplitTest`, `LogSplitFaultTest`, `UnrecordedControllerDatabaseTest` | As strict: they expect a refusal, a replacement or a quarantine instead of a halt, an abandoned range or a deletion |
| `RaftCluster`; the mutations `skip-one-voter` and `fence-epoch` | Equivalent |

## With the prediction of conditions

`SalvagedWritesTest.deleteWithAnUnknownOutcomeOnlyRemovesTheReaders` got its unknown outcome from [a bug](bugs/refused-write-removes-readers.md), and so contradicted
`conditionalDeleteAfterAConcurrentRefusedWriteIsKept`. An expired proposal now precedes its writes. The writes and the assertions are the same.
A second reader (a model) found it as strict. It now stands for entries without a recorded result, such as those of earlier releases.

## With the report of a failing embedder

`EmbedderOutageDetectorTest` got one pending chunk in every case, because [status 500 now counts only with one](bugs/rejected-chunk-reports-embedder-outage.md). A second reader (a model) found
the cases with 429 less strict for it. As it proposed, only the cases with 500 have that chunk now.

## With reversible embedder verdicts

The next section has a second reader's verdicts on these.

| Test | Change | Reason |
|---|---|---|
| `DegradedEmbedderTest.status500ForALengthThatWasAccepted*` | Waits 200 s for the retry, and requires that no provisional vector remains | A division is now allowed, and reversed |
| `followerEmbedsWhileEveryCallOfTheOwnerFails` | Expects exactly one chunk to be embedded twice | The owner tests its embedder with a real chunk |
| `ownerWhoseCallsAreRefused*` | Allows one single input for each edit, instead of only probes | The same |
| The cases in which the server refuses probes | It refuses excerpts | No probe is sent |
| `EmbedderOutageDetectorTest`, `EmbedderAlarmTest` | The first became `EmbedderOutageTest`. Both read the scheduler's gauge | The detector is deleted |

## With reversible embedder verdicts and the model check

A second reader (a model) compared these with release `bf7e083`. The keyword tests and `OpenAiEmbedderTest` only gained cases.

| Test | Finding | Action |
|---|---|---|
| `EmbedderOutageDetectorTest` | Its class is deleted, and `EmbedderOutageTest` has all five cases. Two quiet periods were shorter. The report for status 500 may be 1 s later, as that for 429 could be | Both periods are 200 s again |
| `DegradedEmbedderTest.status500ForALengthThatWasAccepted*` | It allows a provisional vector, by design, but had lost its 10 s bound on freshness | The bound is back, and both replicas are checked |
| `DegradedEmbedderTest`, the cases with probe texts | Probes are deleted, and excerpts replace them. A failing owner may now test its server with single real chunks, so one chunk is embedded twice | None: the counts are bounded |
| `EmbedderAlarmTest` | It reads the gauge that replaced the detector, and is as strict | None |

## With zones, the backup and the lower bound of a lag

A second reader (a model), who wrote none of these changes, compared them with `bf7e083` or with their first version. It wrote and ran the remedies.

| Test | Change | Verdict | Remedy |
|---|---|---|---|
| The object store contract | 3 concurrent writers in 2 rounds instead of 8 in 10, because SeaweedFS's lock retries exceeded the socket timeout | Weaker, also for the file store and the simulated one, which had no such limit | 8 writers in 10 rounds again. SeaweedFS gets 8 in one round, and a writer that times out reads the object back, as the system does |
| `BackupFaultsSimulationTest` | Resent the restore request every 5 s | Weaker: it hid that a restore ended with the controller's leader | The system is fixed. One request must now succeed under its first operation ID |
| `LogSplitFaultTest.damagedParent*` | Damages a fixed row instead of a random one | The old case was wrong, since a row that the copy reads first gives another refusal. But no other row was covered | Both run. The random row accepts either refusal, and no copy |
| `DowntimeLagSimulationTest.everyNodeRestarts*` | Requires `lag_is_lower_bound` instead of the age | Stricter. The old case was expected to fail, and no clock has that age. The new one bounds the lag on both sides, and two cases require that the flag is false | None |
| The store's `LowDiskTest` | The erasure that names the disk has no serving peer | Justified: beside a peer the replica is now discarded. The old workload still ran, but nothing checked its outcome | It must complete |
| `TransitionTest` | Ignores paths that start with `timeline` | As strict, but for the prefix | It ignores exactly the two files |
| `PlannerPropertyTest` | Drains a wholly lost zone, and expects five controller voters only where no zone gets three | The voter count follows the new rule exactly. The drain was weaker: it also hid whether stores leave a lost zone without one | The stores must have left before the drain |

## With the bucket as a witness, and gray failures

| Test | Change |
|---|---|
| `DisasterRecoverySimulationTest.formerClusterRefusesWritesOnce*` | The former cluster's clock stood still during the take-over, which only a read of the bucket for each write could pass. Both simulations now advance together, and the new cluster must also have every write that the former acknowledged |
| `DisasterRecoverySimulationTest.workspaceOfALostPartition*` | Deleted: that partition is no longer empty. `lostPartitionIsFilled*` has its assertions |
| `BackupSimulationTest.refusesRequestsToAWorkspaceWhose*` | A restart no longer ends a restore, so missing objects do. The assertions are the same |
| `ZoneLossSimulationTest` | The random case failed 7 of 45 extra seeds. Three showed a bug, which is fixed. Four lost a zone into which a repair had put a majority, which placement now forbids. The case again loses a second zone also after repairs. `powerLossWaitsForOneCommand*` retries until a gateway answers |
| `WalDamageTest` | Its setup lets C receive the entries that start the leader's term before C is killed. In one schedule, the zeroed header had otherwise destroyed the only copies of one |
| `BackpressureTest.diskOfAFollower*`, `nearlyFullDiskRefuses*` | The refusal needs two low disks, or one beside a dead voter. One low disk must admit the put |
| `UnreachableNodeTest.logReplicasWithoutEntriesAreStalled` | Drops only Raft messages. A node that no call reaches is now `down`, which a new case requires |

## With entries that carry outcomes, and imports that keep later changes

A second reader (a model) compared these with `bf7e083`.

| Test | Finding |
|---|---|
| `DamagedRowReplaySimulationTest` | Weaker: its recoveries moved to a damaged entry, so none ran `recoverFromConflict`, which entries of earlier releases still need, and none read a damaged row. Both are cases again. A stale patch must also stay refused after the repair |
| `RecordedConditionsTest`, `ReplayCheckTest`, `SalvagedWritesTest` | The removed cases tested hints and predicted conditions, which are deleted. `WritePipelineTest`, `AlteredRowReplayTest` and `OutcomeSalvageTest` compare whole results or rows. A hint no longer repairs a row for an entry of an earlier release; the replica waits |
| `ApplyCostTest`, `SourceOrderTest`, `WriteQueueTest` and the log's other tests | As strict. The bound on a new entry's size moved to `WritePipelineTest` |
| `BackupTest`, `ListingApiTest`, `ImportFailureTest`, `InvalidRequestTest` | As strict: exact values under the new rules for source versions, refused readers and null attributes |

## A status during a change of the controller's leader

`AdminApiTest.listsNodesAndTheShardsOfOneWorkspace` failed once in a full run, seconds after its shared cluster had started: one log node was `unknown`,
which a controller leader reports only in its first seconds, for a node without a heartbeat. The cause of that election was not traced. The test now reads
the status again, for up to 5 s, while a state is `unknown` or `starting`, and then makes the same assertions. [A later reading](#the-narrowed-tests-of-release-020) reproduced that state.

## Two tests that edit one chunk in quick succession

`EmbedderFaultsTest.refusedChunkDelaysNoEditOfAnotherWorkspace` and `PendingChunksTest.discardsResultThatArrivesAfterItsChunkWasReplaced` need each save to reach the
embedder, which [coalescing](typing-sessions.md) prevents on purpose. They now set `vector.coalescing_interval = 0s`, with the same workload and assertions.

## The first residual plane and the checkpoint

The first plane is now [reserved with its index](large-workspace-serving.md), and the document table and sections count as its memory.

| Test | Change |
|---|---|
| `CacheReservationTest.provisionalMemory*` | Deleted with provisional memory. `IndexCacheTest.planeEvicts*` tests the order that replaces it |
| `SearchTest.largeIndexIsLoadedWith*` | An idle index must now keep its first plane, where it had to return both |
| `SearchTest.frequentlySearchedIndex*`, `indexThatWouldSaturate*` | They compared with an index without planes. The first now tests the second plane, with 4 instead of 3 MiB, and the other has an absolute bound |
| `SearchTest.largeWorkspacesDoNotEvict*`, `refusedWorkspace*` | 24 instead of 18 MiB, and 6 instead of 5, for the same contents: a plane may no longer displace the document sections. Each second plane takes one pass, where the load brought it |
| `SearchTest.codebookSurvives*` | No row of assignments |
| The erasure helpers of `SearchTest`, `IndexConsistencyTest` and `IndexPersistenceTest` | An erasure deletes files in the background, so its future need not be complete at once |

## The search path

| Test | Change |
|---|---|
| `QueryEmbedderTest.forbiddenQueryFailsNoOtherQueryOfItsCall` | Five queries instead of one precede the two that share a call, because the first five are now sent at once |

## Rounds of writes

| Test | Change |
|---|---|
| `WriteSimulationTest.overloadRefusesPutsBeforeWriting*` | One delete instead of two precedes the burst. The second used up the immediate flush of an interval, which no longer exists |
| The log's and the protocol's tests of deltas | A put that can become a delta has compressed instead of plain text |
| `LegacyWritesTest.lateReopening*` | No longer expected to fail. It requires the exact refusal, and that the `deleted_version` reopens |

## Index workers, and splits around a busy workspace

| Test | Change |
|---|---|
| `SearchTest.searchAgreesWithExactSearchUnderChurn`, `VectorCluster.assertConverged` | Workers now add a vector to the index after it has stopped being pending, and freshness reports that. The search passes `min_version`, and the helper also waits for the index's freshness. The assertions are the same |
| `PlannerTest.isolatesAHotWorkspaceOnlyIfItSharesItsPartition`, `postponesTheIsolationOfAWorkspaceDuringItsImport` | The other workspaces now write 1,000 times a second, without which there is no isolation |
| `PlannerLoadTest.splitsTheShardsOfAWorkspaceWith20000EditsPerSecondBeforeIsolatingIt` | It requires no isolation while the others are idle, and the isolation once they write |
| `KernelsTest.postingEstimatesAreIdentical` | It follows the kernel's new arguments, with up to 128 groups instead of 8 |

## Postings for every workspace

| Test | Change |
|---|---|
| `PostingsIndexTest`, `ConcurrentSearchTest`, `TextScanTest`, `CutOverConditionTest` | Deleted with the Lucene index, the text scan and the wait for a build. `PostingsDatabaseTest` compares the new postings with a plain scan |
| `KeywordScanDeadlineTest` | Deleted with the scan. `PostingsDatabaseTest` covers a search that nears its deadline |
| `KeywordIndexSimulationTest` | The property test also compares scores. Tests of the queue and of lazy builds became tests that only new chunks are indexed. Erasure looks for IDs and readers, because terms are hashes; `PostingsDatabaseTest` compares the erased bytes |
| `KeywordAvailabilitySimulationTest` | The same assertions during a backfill, in place of a first build. A split no longer waits, and must give complete postings. The test of an older format moved to `PostingsDatabaseTest` |
| `ReadTest.patchDoesNotRewritePage` | The batch now also has postings. It still must not have a text row |
| `RestartFaultTest` | One test is renamed: its Lucene file now stands for one of an earlier release |
| `LowDiskCompactionTest`, `ErasureTest`, `UpgradeTest` | They no longer set the two removed settings |

## Verdicts on the changes from the witness to the postings

A second reader (a model), who wrote none of the changes from "With the bucket as a witness" on, read their diffs. It did not read those of the tests of deltas and of
`LegacyWritesTest.lateReopening*`, whose present assertions are exact.

| Test | Verdict |
|---|---|
| The vector tests' erasure helpers | Weaker: they accepted a future that never completes. They now require its completion |
| `SearchTest.indexThatWouldSaturate*` | It still discriminates: a search scores 30 codes, and 325 without the reservation of the first plane. No second plane is loaded in it |
| The other tests of planes | Justified, since they have a new baseline or count more memory. The bound of `largeIndexIsLoadedWith*` is 500 codes with one plane, where it was 200 with two |
| `DisasterRecoverySimulationTest`, `ZoneLossSimulationTest`, `UnreachableNodeTest`, `PlannerLoadTest`, `KernelsTest` | Stricter |
| `BackupSimulationTest`, `WalDamageTest`, `WriteSimulationTest`, `PlannerTest`, `QueryEmbedderTest`, `searchAgreesWithExactSearchUnderChurn`, `PendingChunksTest` | As strict. Only the setup changed, to reach the same state |
| `EmbedderFaultsTest.refusedChunkDelays*` | As strict, but no longer with default settings |
| `BackpressureTest` | It follows the majority rule. Its single low disk is a follower's, never the leader's |
| `AdminApiTest` | As strict once the status has settled. It would now miss an election of the controller, and the one that it saw is unexplained |
| `KeywordIndexSimulationTest` | Stricter for scores. `freshnessIsTruthful` no longer requires that a search lags, which `laggingTextStore*` forces |
| `KeywordAvailabilitySimulationTest` | As strict, but `removalOfManyChunksIsIndexedWithoutFurtherChanges` was deleted without an entry above. It required that removed terms leave the disk without `compact`. `KeywordIndexSimulationTest.postingsOfManyRemovedChunks*` now does |
| `ConcurrentSearchTest` | Its mechanism is deleted. `searchIgnoresTheEndedChunksOfOneThatStartedLater` tests one interleaving of the new cache, and `PostingsDatabaseTest` starts no threads |
| The other deleted keyword tests, `ReadTest`, `RestartFaultTest` and the removed settings | Justified |

## A further reading of the restart, disk and backup tests

Another reader (a model), who wrote none of these changes, compared them with their earlier versions. It wrote and ran the remedies.

| Test | Verdict | Remedy |
|---|---|---|
| `WalDamageTest` | As strict. If the 100 ms were too short, the tests would fail and not pass | None |
| The two disk cases of `BackpressureTest` | Exact for the majority rule, but no case had only the leader's disk low | `nearlyFullDisk*` requires that such a put applies |
| `UnreachableNodeTest.logReplicas*` | The same assertions for a narrower fault. The new case for the old fault omitted the restart | `unreachableLogNode*` runs with and without it |
| The seeds of `Weakening` | As strict: they only start the search. But the quick run with every condition ends at seed 500, so a defect of the model could pass for a counterexample | The seed that is found must have no violation with every condition in force |
| `formerClusterRefusesWritesOnce*` | Stricter, with writes throughout the take-over | None |
| `lostPartitionIsFilled*` | Stricter. `restoresOneWorkspace*` still requires that a workspace's restore embeds nothing | None |
| `refusesRequestsToAWorkspace*` | As strict. Only the way to interrupt the restore changed | None |

## The setup of `LogCorruptionTest`

It waited until every text was in each replica's files. The last 16 KiB of a blob file now stay in memory until a flush, so each case waited for one. It now waits for the
replicas' applied versions, stops the cluster, and then makes the same check of the files.

## `RollingRestartTest`

Its load and final checks moved into a method that the rolling upgrade shares. The check of the graceful stop now reads only the new part of the log.

## `SearchTest.refusedWorkspaceIsLoadedOnceItFits*`

Its budget must hold one of two indexes. At 6 MiB it was below the second one's estimated size, 6.2 to 6.4 MiB, which depends on a sample and on the timing of flushes. At 7 MiB it still refuses the second beside the first. The assertions are unchanged.

## `AccessTermsTest`, `ConsoleTest.reportsAnEmbedderThatHangsWithOneChunkWaiting`

The first follows the change from lists of clauses to a `TermQuery`, and its random filters gained groups, prefixes and existence. The second expected only "Embedder failing" in
the header, which now names the lag too.

## `ThreadLoadTest`, `WorkerPoolTest`, `WorkerContinuationsTest`

The first asks `ThreadLoad` for its probe interval, which is no longer a constant. The others gained a case each: a load delay, and a timeout beyond the first periodic check.

## `MemoryPlanTest.oneRequestCannotTake*`, `SlowTenantSimulationTest.waitingRequestAboveItsShare*`, `AdminApiTest.everyDocumentedEndpoint*`

The first two lost `@ExpectedToFail`. The first now builds its pool with `MemoryPlan.createRequestPool`, as the gateway does, because the bound depends on the heap.
It also requires that 64 MiB still fit. The third counts three more endpoints.

## `ApplyCostTest.workspacesBeyondTheMemoryBudgetAreReadFromTheirRows`, `DatabaseErasureTest`, the log's `TestReplica`

The first counts the workspaces in memory before it checks them, because a check now evicts another. Its bounds are unchanged. The second fills its rows with random bytes, so that no
compression hides a marker from its search. `dumpRows` omits the table `versions`, which is local to a replica. `PartitionPropertyTest` also stores the version map at random.

## Keyword tests, for the new analysis and title changes

| Test | Change |
|---|---|
| `QueryTermsTest.termWithTheSameHashDoesNotMatch`, `KeywordSearchApiTest` | Another pair of colliding words, because short terms have a new hash function |
| `QueryTermsTest.cacheReturnsTheTermOfEachWord…` | Its words now reach each of the two caches. The previous ones would bypass both |
| `TermRunTest`, `ExactBm25` | The reference limits a frequency in a text to 223, and leaves the title out of the length |
| `KeywordIndexSimulationTest.eachReplicaIndexesOnlyTheNewChunksOfAChange`, `PostingsDatabaseTest` | Stricter: the patches change titles too, without analyzing a chunk |

## `TypingTest`, `EmbedderFaultsTest.refusedChunkDelaysNoEditOfAnotherWorkspace`, `IndexConsistencyTest.rebuildSucceedsAfterAMergeDropsTheEarlierVectorOfAnUndoneEdit`

The first expects 10 embeddings of 30 saves instead of 11, and saves three drafts before the one that is held. The second runs with the default coalescing again, and alternates between two
pages so that its edits are no typing session. The third empties the cache of recent vectors, so that its undo still needs the embedder.

## `RoundIntervalTest`, `EntryTriggerTest`, and simulations on busy nodes

The first two have the thresholds and delays of `BatchScale`. A third or a quarter of the seeds of `RandomFaultTest`, `RandomFaultsSimulationTest` and `DeltaFaultsSimulationTest` now report a full CPU, with the same
assertions. `TextDeltaSimulationTest` and `LogServiceTest.logTimeIgnoresWallClockJumpsAcrossAFailover` gained such cases, and the latter first restarts the followers.

## Tests that the change of a model touched

`AdminApiTest` counts one more endpoint. `CheckedClient` scores hits with the model that a response names. `RandomFaultsSimulationTest` and `ReloadTest` share their setup with one new test each.
`RealReembeddingTest` first used whole pages and required 22 answered questions. It now uses 30 words of each page, for which its expected scores are exact, and requires more answers than the fake embedder gives.

## `SinkTaskTest.refusedPutRestrictsThePage*`

It filled the backlog with copies of one text, which now reuse that text's vector and need no embedder. Each page now has a text of its own. The assertions are unchanged.

## `WriteSimulationTest.writeBehindAnUnansweredOneWaitsForTheShortestRound`

Its back-to-back writes raised the median response time past 3.3 ms in the tenth iteration, which rightly doubles the round. That was so at `1843d2df` too, where it passed by the round's phase.
Each iteration now follows a pause. The limit of 7 ms and the ten iterations are unchanged.

## Two tests that depended on their seeds

Their seeds and assertions are unchanged.

| Test | Cause | Change |
|---|---|---|
| `UnreachableNodeTest.logReplicasWithoutEntriesAreStalled` | It wrote nothing, so a replica was behind only by chance: at `1843d2df` it failed with 7 of 12 seeds. With longer heartbeats, its node led both idle partitions | The node first loses its leaderships, and every partition is written. A leader under this fault blocks writes, which `leaderWithoutRaftMessages*` now expects to fail |
| `LogSplitFaultTest.damagedParentIsNotCopied*` | Its random row was a delta of the stored version map, whose damage was never reported. By reading, a split makes the replica delete those. Without a split, a scrub found such damage in 5 s | It chooses among the other rows |

## `MonitoringTest.manualCoversEveryAlert`

The response to each alert moved from the manual into the rule's `description`, so the test is now `everyAlertDescribesItsResponse`. It still requires a response for every alert.
`everyNamedMetricAndLabelValueExists` also reads `docs/recovery.md`, to which a metric moved.

## `BackupSimulationTest.namesEachMissingOrDamagedObject*`

A failed verification now makes the cluster replace the damaged objects, after which the newest restore point no longer needs them. The test's verifications therefore follow its restores
instead of preceding them. The assertions are unchanged.

## Verdicts on the last changes

A second reader (a model), who wrote none of them, read these diffs.

| Test | Verdict |
|---|---|
| `LogCorruptionTest` | As strict. The same check of the files follows the stop |
| `SinkTaskTest`, `SearchTest.refusedWorkspace*` | As strict. Only the setup changed, to reach the same state |
| `WriteSimulationTest.writeBehind*` | As strict for the shortest round. It no longer covers writes without a pause, whose rounds are meant to grow |
| `UnreachableNodeTest.logReplicas*` | Narrower, since the node is no leader. `leaderWithoutRaftMessages*` covers a leader, and is no longer expected to fail |
| `LogSplitFaultTest.damagedParent*` | Slightly narrower. The assertions need a report of the damage, which a deleted row cannot cause. That the deltas are deleted is known only from reading |
| `RealReembeddingTest` | Weaker: five answers of 30 would have passed. It now requires 21, one below the measured 22, because quantization can swap the tenth hit |

The entries from `AccessTermsTest` to `RoundIntervalTest` were [reviewed later](#review-of-the-remaining-entries).

## Review of the changes after `caa3276e`

Another reader (a model), who wrote none of them, read the removed and changed assertions.

| Test | Verdict |
|---|---|
| `MonitoringTest.everyAlertDescribesItsResponse` | Weaker: it skipped an alert whose name lacks the prefix `Worthwise`, and accepted an empty description before another key. It now rejects both |
| `BackupSimulationTest.namesEachMissingOrDamagedObject*` | As strict. Each object must still be named, since the earlier restore points keep needing it |
| `FloodWindowTest.flowAtItsRegularRateIsReleasedAfterAStall` | Its stall grew from 8 to 20 periods, because a regular flow is now limited after 16. The new `stallOfTwoSeconds*` asserts both outcomes at 8 |
| `FloodWindowTest.backlogIsLimited*`, `FloodSimulationTest` | As strict: new constructor arguments and new cases only |
| `keyword-matches` of the promise check | Narrower, and right. In the mode `hybrid`, a hit needs the phrases and no word of the query, which `docs/api.md` has said explicitly since `60c3cb87`. The rule `phrases` checks the title of each exempt hit, and the mode `keyword` has no exemption |
| The promise check's lower bound of `lag_ms` | Unchanged for local clusters. For external ones it skips responses with `lag_is_lower_bound`, as documented |
| The promise check's skipped rules | A rule is skipped only without assertions, and if the run's options exclude its feature. That now includes `backlog-bound` when its setting is overridden |
| `UnreachableNodeTest`, `RealReembeddingTest`, `ArchitectureTest` | Stricter |
| `ContextSimulationTest`, `ReloadTest`, `PlannerTest`, `ReplicaSelectorTest`, the tests with a manual clock | As strict: renames and shared setup |

That reader changed one assertion: `BackupSimulationTest.replacesTheObjects*` expects the new message of a verification, which now waits for the replacement. The next section reviews it.

## Review of the remaining entries

A further reader (a model), who wrote none of them, read the diffs of `2542707a` and of the entries from `AccessTermsTest` to `RoundIntervalTest`. Only the first row rests on a run.

| Test | Verdict |
|---|---|
| `BackupSimulationTest.replacesTheObjects*` | As strict. Only a successful replacement gives the new message. The test still flushes before it restores, and also passed once without that flush. The new `replacesMissingObjects*` changes the leader after the verification, so it does not cover the repeat of an interrupted one |
| `AccessTermsTest` | As strict: the same sizes, allocation limit and comparison, on more kinds of filters |
| `ConsoleTest`, `WorkerPoolTest`, `WorkerContinuationsTest`, `MemoryPlanTest`, `SlowTenantSimulationTest`, `AdminApiTest` | As strict or stricter. Every old case remains |
| `ThreadLoadTest` | As strict. The interval is an input of its simulation, not an expected value |
| `ApplyCostTest`, `DatabaseErasureTest` | As strict. The bounds are the same, and the latter still finds its marker in each kind of file before the erasure |
| The log's `TestReplica`, `PartitionPropertyTest` | As strict. The omitted table is new, and the new step replaces two idle cases |
| `QueryTermsTest`, `KeywordSearchApiTest` | As strict. The first asserts that the new pair collides |
| `TermRunTest`, `ExactBm25` | As strict. The references follow the changed scoring, which the keyword packages document |
| `KeywordIndexSimulationTest`, `PostingsDatabaseTest` | Stricter |
| `TypingTest` | As strict. The counts are exact, the limit of 4.5 s is the same, and the first three saves must now be embedded at once |
| `EmbedderFaultsTest.refusedChunk*` | As strict: the same check after each second, now with default settings |
| `IndexConsistencyTest.rebuildSucceeds*` | As strict. Its erasure merges no segments, so the later merge still drops the earlier vector |
| `RoundIntervalTest`, `EntryTriggerTest` | As strict. Both require exact values, for the same four intervals and for one more delay |
| The three random fault tests | The same assertions. A third or a quarter of their seeds now run a busy schedule instead of their former idle one |
| `TextDeltaSimulationTest` | Stricter. Its three seeds remain |
| `LogServiceTest.logTimeIgnores*` | The same assertion in one more case. Because of the restarts, the busy case does not cover a follower that has also seen an idle leader |

## `RealEmbedderTest.recallMatchesBruteForce`

Its three failing cases are now the methods `recallOf*`, because `@ExpectedToFail` has no effect on a parameterized test. Their arguments and assertions are unchanged.
The change was compiled, but not run.

## The narrowed tests of release 0.2.0

A developer (a model) who had changed none of these tests restored or judged each.

| Test | What had been relaxed | Result |
|---|---|---|
| `AdminApiTest.listsNodesAndTheShards*` | It polls for 5 s, and would miss an election of the controller | The old test was wrong, because it required that no process stalls. On real processes, a pause of the controller's leader caused no election at 0.2 s (4 runs) and one at 0.6 s (6 runs). At 1.5 s (3 runs) it gave exactly the failure: one log node `unknown`. 23 starts without a pause, 10 of them of 0.2.0, on four cores at load averages of 83 to 187, had no second election. **The failed run's logs are gone, so its stall is inferred.** The new `ControllerStartTest` forbids any change of leader and any state but `up` for 30 s after a start, in virtual time |
| `UnreachableNodeTest.logReplicas*` | The node first lost its leaderships, and only Raft messages were dropped | Restored: in `logReplicasOfAFormerLeader*` each log node keeps them until the fault ends them. It also passed with 12 seeds. The writes stay, because the replica of an idle partition misses nothing. A node that no call reaches is now `down`, which `unreachableLogNode*` requires with the old fault |
| `LogSplitFaultTest.damagedParent*` | The deltas of the version map were exempt from the damage | The old test was wrong for them: it waited for a report of damage in rows that the replica deletes. That was known only by reading. `damagedDeltas*` now damages all of them, requires that they are gone after a flush, and reads every page, also after a crash that precedes the flush |
| `RecoveryAfterMissedSplitTest.secondRecovery*` | A clean restart preceded the kill | Restored: it runs with and without, and passes, even though the child's database no longer flushes at random. The change that ended the failure was not identified |
| `delete-during-backlog`, short form | Scale 0.004 became 0.008 | The old test was wrong. It allowed about 2,600 chunks after the deletion, but a node may have 128 calls of 32 in flight, which nothing can recall. Alone, the new one is weaker. With `ClusterFaultTest.embedsNoChunkOfAWorkspace*`, which allows none, the pair is stricter |
| The audit of `hot-split` | 14 s instead of 2 s for a search | The old limit was wrong: an exact search of 60 million chunks takes longer, and no promise bounds it. The audit checks the same answers, and the limit of 200 ms on the load's searches is unchanged |
| `resize` on two cores, `hot-split` on eight, `RequestLimitsTest` on two | Nothing: they fail there | Unchanged, and still [a known issue](bugs/resize-fails-on-two-cores.md). They were not run again, because the machine had no idle cores |

## Changes after release 0.2.0

A further reader (a model), who wrote none of them, read the diffs since `72dd1221`, and ran no test. The table omits new cases, and changes that only follow a signature or move code.

| Test | Change | Verdict |
|---|---|---|
| `ConsoleTest.staysHealthyWhile*` | Removed. It gave invented statuses to console code that is [gone](one-list-of-problems.md), and `ClusterProblemsTest` has its cases | Outdated. It was weaker in one point: `ClusterProblemsTest` is told that a partition is new, so nothing tested that the controller detects it. `TopologyChangeTest.childOfASplitIsNoProblem*` was added for that |
| `RealEmbedderTest.recallMatchesBruteForce` | A chunk's reference is the weighted sum of the parts that the server received, instead of the truncated whole. The warm-up repeats until the index is loaded. It is no longer expected to fail | [The old reference was wrong](bugs/real-model-scores-differ.md), and the limits are the same. The new one accepts any needless division, which the manual allows. It first took its weights from the product's `ChunkDivision`, so that a wrong weight cancelled out. The test now computes the sum itself |
| `ConsoleTest.namesAFailingBackup*` | It breaks a real backup. The full disk is now a case of `ClusterProblemsTest` | Stricter: it also requires the cause, and health afterwards |
| `LogServiceTest.forcedRecoveryDoesNotReuseLostVersions` | It waits 2 s before the follower crashes. `forcedRecoveryRepeatsAWrite*` has the former schedule | The old test required a write to keep its version on a follower that could not know of its commit, which is [the bug](recovery-fork.md). As strict: the assertions remain, and the former schedule must keep the write under a new version, at two more crash points |
| `DiskFaultTest.recoversFromACorruptWalSegment` | Longer records moved one seed's flipped bit into the segment's header. It now flips bits until one is past the header | The old test was wrong, because damage to the header alone loses nothing and is not counted. As strict, with the same seeds. `WalDamageTest` covers the header |
| `MembershipFaultsSimulationTest` | A drained node that starts with its old disk must [stay out](bugs/drain-forgets-its-node.md). It is then emptied, and joins | Outdated by an intended change. As strict: the node still runs beside the cluster with its old disk, and the cluster must still regain its redundancy |
| `FloodSimulationTest.floodThroughOneGateway*`, case `delete` | Now `floodOfRevocations*`, because the throttle [no longer refuses deletes](bugs/revocations-refused-in-an-overload.md). The successes in the last 10 s are those of earlier requests | Outdated by an intended change. The load and both latency limits are the same, and no answered request of the first 5,000 may be refused. Nothing bounds the wait of a flooding workspace's own deletes, which is that fix's recorded cost |
| `AdminApiTest.readSettledStatus` | Within the same 5 s, it also waits until every partition has a leader | The old test was wrong: after a handover, the status has no leader until the new one reports. The assertions are the same |
| `RecoveryTest.rebuildsReplicaWhenRead*` of the stores | Its request has a chunk hash. One without it stands for a page without text, and no longer reads the disk | Outdated. As strict |
| `RetryQueueTest.everyVectorIsExactOnce*`, `ScriptedEmbedder`, the fake embedder | The embedder may also receive the [substitute of an excerpt](bugs/text-of-only-a-refused-character.md), which counts as an excerpt | Outdated. As strict: only `ping` with up to six digits is exempt, and every other input must be part of a chunk |
| `SinkTaskTest.backwardVersionRestrictsThePageAndFailsTheTask` | The idle case answers the task's probes, because time alone is no longer proof. The second row is committed 1 ms after the first | Outdated. The assertions are the same. The idle case has 34 s instead of 31 s, for the probes |
| `SinkTaskTest.refusedPutRestrictsThePage*` | The task retries itself, so the test requires the held offset instead of an exception | Outdated. As strict about the page and stricter about the offset, although it no longer sees the code `backlog_full` |
| `SinkTaskTest.omittedTextIsKept` | An update without the former row, instead of an insert | The old test was wrong: Debezium omits no text in a plain insert. The assertion is the same |
| `SinkTaskTest.invalidRecordFailsATaskWithoutADeadLetterQueue` | The offset must not be committed | Stricter |
| `SinkSimulation` | It can also publish invalid rows, whose pages need only be restricted | As strict: the earlier runs have no such rows, and keep their seeds and versions |
| `ImportSourceTest.deletionCancelsTheLines*` | Its deletion has `deleted_version`, which that line [now needs](bugs/delete-without-an-id-deletes-the-workspace.md) beside a feed | Outdated. As strict, and a new test requires the refusal of the former line |
| `BackupTest.restoredClusterRefuses*` | The export has one more line, for the tombstone that it used to omit | The old test asserted the bug. As strict |
| `ClusterOperator.waitUntilHealthy`, `MembershipFaults`, `Resize`, `TopologyChangeTest`, `UnreachableNodeTest` | They call `isEveryReplicaServing` instead of `isHealthy` | As strict: that is the former `isHealthy`, unchanged |
| Every test with `@ExpectedToFail` | It accepts only the failure of one assertion | Stricter: a broken setup now fails it |
| `BackupSimulationTest.statusIsNotHealthyAfterAFailedRestore` | No longer expected to fail | Stricter |
| `RestoreGuardsSimulationTest.resumedTakeOverDoesNotStopALaterOwner` | A second phase of the interruption, a slow bucket until then, and another message | As strict: the later owner must still write and flush |
| `TermRunTest.searchThatSkipsFrequentTerms*` | A recall of 1 instead of 0.98 | Stricter |
| `PhrasesTest` | It also checks the postings' terms and the file name, and its property draws from more characters | Stricter. Every old case, the seed and the minimum of checked terms remain |
| `ModelCheckingEmbedderTest` | A sample's similarity is a cosine instead of a dot product | As strict: the former vectors have unit length |
| `ScriptTest.serviceUnitStartsANode*` | It also sends SIGHUP during the start | Stricter |
| `StoredFormatTest`, `UpgradeTest` | The record of released formats is that of 0.2.0, and is compared with each format's newest version. The fixtures of 0.2.0 are new | As strict. Every earlier fixture remains |
| `RecallMeasurement`, `Workload` | Two more families of keyword queries in large workspaces | Stricter. The former queries keep their own figure |
| `TimeSlicesTest` | It expects the [new slices](thread-scheduling.md) of five kinds of threads, instead of 0.5 ms for a worker and the default for a background thread | Outdated. As strict: it requires an exact slice for each kind. Read by a second reader (a model) |
| `WriteSimulationTest.clientsResendDoesNotUndoAnOverwritingRestore` | It sends the [new condition](bugs/client-resend-undoes-an-overwriting-restore.md), for three methods, and passes. Its former body is `sinksRedelivery*`, which is still expected to fail | Stricter, by a second reader (a model) |
| `WritePipelineTest` | Its comparison skips a put with `STORE_LAGGING` while [late work](erasure-cost.md) is reported, which only the new test does | As strict: no earlier test reports late work, so each still compares every put. Read by a second reader (a model) |
| `TextDeltaTest.warmUpRunsOneRound*`, `TestReplica` | They pass an entry's outcomes instead of decoded changes, as the listener now does | As strict: the assertions are the same. Read by a second reader (a model) |
| `SearchTest.largeWorkspacesDoNotEvictEachOthersFullCodes` | `storage.memory` is 30 MiB instead of 27. A new timer changed the schedule, and it failed. Its indexes take 13 or 15.5 MB by the schedule, and the commit before that timer fails with 4 of 6 seeds | **Weaker** by 11% of memory, with the same assertions. The old test passed by its seed, according to its author. The new one still requires 128,000 reads from the disk, but no test covers 27 MiB. Read by a second reader (a model) |
| `WriteBufferTest`, `BlobDatabaseTest`, `SimulatedStorage` | The tests pass the [new pools](storage-row-memory.md), with tails of 8 KiB instead of 16, and also read into a shared buffer. The simulator clears the caches by a call, instead of zeroing their memory | As strict: no assertion was removed. Read by a second reader (a model) |
| `AnalysisTest.cacheRetainsABoundedNumberOfTerms` | Now `cacheReturnsAllTermsOfWordsThatExceedItsEntries`. The [word cache](postings-allocation.md) is an array of a fixed size, so the test compares the terms of the same words, twice, instead of counting objects | Outdated. Stricter: the array bounds the size, and the terms are now compared. Read by a second reader (a model) |
| `FloodWindowTest`, `SearchThrottleTest`, `ThreadLoadTest` | Deleted with their classes. `AdmissionControlTest` checks [their replacement](admission-control.md) under pauses, a slowdown, an overload, a hot node and a silent one. `FloodSimulationTest`, `OverloadSimulationTest` and `NodeCapacitySimulationTest` are unchanged | Outdated. The new test covers a pause, a slow cluster, an overload and its end. Nothing replaces the cases of a saturated network thread, which its model lacks. Read by a second reader (a model) |
| `UsageSketchTest` | It no longer checks the sum over all workspaces, which only the flood gate read | Outdated: the sum is gone, and the other assertions remain. Read by a second reader (a model) |
| `QueryEmbedderLoadTest.floodAtARateLimited*` | It [passes](bugs/flood-uses-up-the-embedders-rate-limit.md), and also requires that the flood gets 429 and some service | Stricter: the workload and the former assertion are unchanged. Read by a second reader (a model) |
| `WriteSimulationTest.sinksRedeliveryDoesNotUndoAnOverwritingRestore` | It sends the sink's [new field](bugs/client-resend-undoes-an-overwriting-restore.md#the-sink), has four more cases, and passes. `SinkTaskTest` repeats it with the real task | Stricter: the former case is the first of five, with the field that the sink now sends, and the status is checked too. Read by a second reader (a model) |
| `QueryEmbedderLoadTest.floodAtARateLimited*` | It runs for 70 s instead of 20, with two more servers, and no longer exempts the first 10 s. The flood's minimum is the same for each second | Stricter: all 700 queries must succeed, and 1,400 in 70 s equals the former 400 in 20 s. Read by a second reader (a model) |
| `AnalysisTest.matchesTheLastTermOfALongQuery`, which was expected to fail | Replaced by `KeywordSearchApiTest.searchThatIgnoresTermsIsPartial` | The old assertion never held, and asked for more than the [documented limit](bugs/long-query-is-cut-silently.md). The new one checks both sides of that limit. **Weaker** in one point: the term is still ignored, and no test asks for its hit any more. Read by a second reader (a model) |
| `PhrasesTest.matchesAnIotaSubscript*`, `TypingTest.repeatedlySavedChunk*` | They pass. The first covers every such letter, and the second a spilled backlog and the follower | Stricter: the former inputs remain, and the first also covers every such letter, the second a spilled backlog and the follower. Read by a second reader (a model) |
| `DebeziumFormatsTest.notANumberDoesNotBecomeZero` | It reads with the [example's converter](bugs/sink-attribute-types.md), requires the exact value for three numbers and two types, and passes | Stricter for that converter. No test covers the standard one any more, which still reads 0. Read by a second reader (a model) |
| `SinkTaskTest.replayDoesNotCrossAReopening` | It also replays a restricted record, and requires that this leaves no tombstone and narrows no later put | Stricter: the former record remains, and no record may exist at all. Read by a second reader (a model) |
| `SearchTest.largeWorkspacesDoNotEvictEachOthersFullCodes` | It runs with 27 MiB again, with two seeds, after a merge of the segments. The case of 30 MiB without the merge remains | The two sizes of its indexes came from the segments: with 27 MiB, three of four seeds failed before the merge, and none after it. By reading, a document whose vectors reach a later segment than its header lists their hashes until then. The system does not merge for that, because it would rewrite every import once more. The assertions are the same. Stricter than with 30 MiB alone, but **not the original workload**: 27 MiB without the merge is still untested, and by its author fails with three of four seeds. That includes the original seed, on the same bound of cached vectors. The release's own test fails on the release's code with two of the seeds 1 to 4, so it held only for its seed. Three against two do not exclude a slightly larger index. Read by a second reader (a model), who did not repeat those runs |
| `BackupSimulationTest.namesEachMissingOrDamagedObject*` | The list of keys is no longer among the objects that fail the restore, and still among those that fail the verification | Outdated by an intended change: [the documents are restored without it](bugs/missing-key-list-blocks-restore.md). As strict for every other object, and for the verification. `RestoreGuardsSimulationTest` checks the change. Read by a second reader (a model) |
| `ForcedRecoverySimulationTest`, `VersionedTraffic` | The loss of a majority moved to `MajorityLoss`, and the traffic has a mode with patches and deletes, for `RestoreFaultsSimulationTest` | As strict: the moved code is the same, the old mode draws the same random numbers, and an absent page still fails its check. Read by a second reader (a model) |
| `WalDamageTest` | Its setup waits until C has the leader's entries, before the 100 ms | The old setup was wrong in 5 of 200 seeds: C lacked the term's first entry, whose only two copies the 200 zeroed bytes then destroyed, so the group had to wait. As strict, and all 200 pass. Read by a second reader (a model), who did not repeat the 200 seeds |
| `ModelCheckingEmbedderTest.checksQueriesAfterTheInterval*` | It sets the interval that was the default. A new test covers the [new default](bugs/unchecked-vectors-of-another-model.md) | As strict: only the setting was added. Read by a second reader (a model) |
| `RealReembeddingTest`, `PendingChunksTest.discardsResult*` | The first uses whole pages again, with the sums of their parts as its reference, and requires 28 answers. The second has the default coalescing again | Stricter: whole pages, 28 answers instead of 21, and the same bound on scores. Its reference follows the product's division, so it accepts a needless one. Read by a second reader (a model) |
| The object store contract | SeaweedFS gets 8 writers in 10 rounds again, instead of one round | The original workload is restored. A writer that times out still reads the object back, as the system does |
| `RandomFaultTest`, `RandomFaultsSimulationTest`, `DeltaFaultsSimulationTest` | The seeds with a busy schedule also run their former idle one | The original workload is restored, and the busy one remains |
| `DeltaFaultsSimulationTest.keepsEveryPromiseDuringConstantErasure` | The test is unchanged, but its counter of rebuilds omits the [copies that start again](bugs/slow-copy-misses-erasure.md) before a deadline | Those are new, have never served, and would raise the alert for damage. Every rebuild that the counter had before still counts, also the deletion of a replica that lacks disk space. As strict. Read by a second reader (a model) |
| `AdmissionControlTest.threeTimesTheCapacity*` | It requires a p99 of 200 ms again, instead of a p95 of 200 and a p99 of 400, and an even share for each gateway. The model now has the controller's heartbeats | Stricter, by a second reader (a model): the old limits allowed twice the p99, the load and the other assertions are the same, and each gateway must serve more than three quarters of an even share |
| `AdmissionControlTest.overloadThatMakesEveryWorkspaceBusy*` | Its case of 24 workspaces is expected to fail, with unchanged limits | It had passed only because of [another bug](bugs/slow-requests-in-an-overload.md#open), by its author. **Weaker**, by a second reader (a model): the old test was right, and the system fails it. Both assertions are inside the expected failure, so nothing guards the throughput or the latency of 24 workspaces. The case of 60 is unchanged, as `overloadFromSixtyWorkspaces*` |
| `AdmissionControlTest.burstOfRestrictionsThatTheClusterCanServe*` | In `0d5065dd`, its p99 limit went from 5 s to 2 s for 150 ms of added latency, and to 6 s for 300 ms. A new case allows 8 s for 500 ms | **Weaker** for 300 ms, by a second reader (a model): neither the commit nor [the bug's entry](bugs/revocations-held-at-a-low-limit.md) shows that 5 s was wrong. Stricter for 150 ms. Every restriction must still be served |
| `RollingRestartTest.upgradesGoesBack*` | It looks for the migration of metadata rows from the newest version, not from any | This build has a migration of its own, which the log also names. A second reader (a model) found it as strict |
| `AdmissionControlTest.burstOfRestrictionsThatTheClusterCanServe*`, `overloadThatMakesEveryWorkspaceBusy*`, `burstOfRestrictionsOnSlowDisks*`, `burstOfPutsOnSlowDisks*` | The first has its limit of 5 s again. The next two are no longer expected to fail, and the second includes the former `overloadFromSixtyWorkspaces*`. The last covers the burst's first 10 s too | The workloads and seeds are the same. A second reader (a model) read the diff. Stricter: 24 workspaces have both assertions again |
| `AdmissionControlTest.importIsSlowed*` | No longer expected to fail. Its batches have a body of 1 MiB instead of none | Batches below 32 KiB are edits, and are not paced. The rates, the work and the assertion are the same. A second reader (a model) read the diff. As strict for large batches. The former workload was not wrong, so a later reader (a model) restored it as `smallBatchesAreSlowed*`. It still fails, with 2,067 of 3,707 searches served, and is expected to |
| `QueryEmbedderLoadTest.floodAtARateLimitedEmbedder*` | It again requires over 400 served queries of the flood in the first 20 s | `9a413015` had kept that rate only as the mean of 70 s. Its assertion on the others was stricter than the former one. A second reader (a model) read the diff. Stricter: it only adds an assertion |
| `NodeEraserTest.erasesALogReplicaThatNeverStaysOnANode`, `erasesACopyThatSpansTwoDeadlines` | No longer expected to fail. In the first, each simulated replica inherits the time of the previous one, as a log replica now does, at cluster version 5. The first source still has none | The moves, the times and the assertions are the same. `ErasureSimulationTest` checks the inheritance itself. A second reader (a model) read the diff. As strict. The test itself passes the time from replica to replica, so only that simulation shows that a real one inherits it |
| `SinkTaskTest.restoredDatabase*`, `PostgresPipelineTest.*AndARestore` | The two expected failures are removed, because the [source task now fails](bugs/sink-misses-restored-database.md) before the sink gets their records. The pipeline's test requires that failure, deletes the offsets, and then keeps its assertion | `ResumeFromSlotTest` and the pipeline's test replace them, and the remaining gap is expected to fail. A second reader (a model) read the diff. Stricter for the example's pipeline. It was weaker for the sink alone, which still misses both cases with another source of records, so a later reader (a model) restored both expected failures unchanged |
| `SourceOrderTest.restoreFromAnExport*` | It moved to `RestoreApiTest`, and passes | It removed the field by hand, and so could never pass. The new one restores a listed record. A second reader (a model) read the diff. The old test was wrong. The new one is stricter: two restrictions, three later writes and four kinds of restore |
| `BackupOwnershipSimulationTest.flushHasTheVectorsOfAVersion*` | The bucket lacks its data objects during the forced recovery | The recovery would otherwise [take the later version from the backup](bugs/recovery-ignores-newer-backup.md), and bring no version back. The assertions are unchanged. A second reader (a model) read the diff. As strict: the objects return before the steps that it checks |
| `BackupCluster.electControllerLeader`, a helper of three tests | It writes its entry at the leader instead of through a gateway | The gateway waited for the isolated voters until they were fenced, so some nodes could never be elected. The assertions are unchanged. A second reader (a model) read the diff. As strict: the entry only makes the isolated voters outdated |
| `SinkTaskTest.recreatedTopicIsReadFromItsStart` | `SinkSimulationTest.recreatedTopicFails*` replaces it | It required [the bug](bugs/sink-misses-recreated-topic.md). The new one also reads the topic from its start, once the offset is set. A second reader (a model) read the diff. The old test was wrong, since it passed over an unread record. The new one is stricter |
| `SinkSimulationTest.taskWithoutMemoryWaits*` | At the quota it requires restricted pages, no delay of another workspace and equal pages afterwards, instead of a failure | The task [no longer needs to fail](bugs/sink-memory-full-of-refused-puts.md). `taskWhoseMemoryIsFullOfPatches*` keeps the former assertion. A second reader (a model) read the diff. Outdated, and stricter: the same seed and writes must now end with equal pages |
| `SinkSimulationTest.expiryIsNoticed*`, `RetentionCheckTest` | The first is now two cases of `expiryOfUnreadRecords*`. The second reads the offset instead of its metadata | The same seeds and polls, and those cases also check the named offset. A second reader (a model) read the diff. Stricter. `RetentionCheckTest` requires the same offset, but no longer its encoding |
| `AnalysisTest`, three cases, and `OwnershipTest.killOfEveryReplicaKeepsTheLatestVectors` | No longer expected to fail, with the same inputs and assertions, and further inputs | What remains of the long title and of the kill has a new test that is expected to fail. A second reader (a model) read the diff. Stricter. The kill keeps its 5 s, and the title is checked with the extended analysis |
| `QueryTermsTest.matchesTheLastTermOfALongQuery` | Restored as expected to fail. It had been deleted when such a response became `partial` | The test was right: the hit is still missing. A new case finds the 512th term. A second reader (a model) read the diff. Stricter |
| `QueryTermsTest.cachedAnalysisEqualsUncachedAnalysis`, `FormatDescriptions` | They name the basic analysis, which was the only one | The inputs and the recorded digest are the same. A second reader (a model) read the diff. As strict for the basic analysis. The first now also checks the extended one, which a finalized cluster uses, without its derived terms. No digest covers that one |
| The log's `TestReplica.dumpRows` | It omits the new flag `has_lost_rows`, which [only starts a scan](bugs/verify-passes-beside-damaged-pages.md) and is local to a replica | A second reader (a model) read the diff. As strict: only that key of the control table is exempt, and the lost rows themselves are still compared |
| `ErasureSimulationTest.slowMoveDoesNotExtendTheDeadline` | The target joins after 40 s instead of 45 s | The move begins 5 s later, and the jitter can start the source's pass after 50 s. Another schedule did that, and the test failed its own check that the copy has the removed text. The copy now always precedes that pass. The assertions and the deadline are the same. A second reader (a model) read the diff. As strict: only the setup moved, and the test checks that its trigger occurred |
| `SinkSimulationTest.manyRefusedPuts*`, `rateLimitDelays*`, `RewoundClusterBackupTest.soleNode*` | No longer expected to fail. The first continues through another restart | A second reader (a model) read the diff. Stricter: the seeds, the workloads and the assertions are the same |
| `CompetingRecoveriesTest.formerVotersAcknowledge*` | A shared helper made its write follow the recovery by 2 s instead of at once | That would have accepted a fence that is 2 s late, so a second reader (a model) restored the timing. It is expected to fail either way |
| `LostMachineSimulationTest.resumesAfterACrash*` | Now `resumesAfterCrashes*`, with five cases | A second reader (a model) read the diff. Stricter: the first case is the former test |
| `OutageTest` | Each problem must also appear in the console, and the searched text of `status` includes its standard error | A second reader (a model) read the diff. Stricter: the timeout, the alerts and their durations are the same, and neither stream may say "Healthy" during a problem |
| `ExactBm25`, `TermRunTest`, `PostingsDatabaseTest`, `KeywordIndexSimulationTest` | They use the extended analysis, or the one that the database selects. The reference counts derived terms, but not for the length | A second reader (a model) read the diff. As strict: the bounds are the same, and without an identifier the simulation draws the same random numbers. The reference takes its terms from the product, as before |
| The benchmark's `ClusterMetrics` | Its first request for the status may take a minute instead of 3 s | A second reader (a model) read the diff. As strict: it [only finds the nodes](bugs/bench-needs-a-quick-status.md), and bounds no measured request |
| `ResumeFromSlotTest.outdatedOffset*` | It is expected to fail, and its two cases that required a failure became `recreatedSlot*` | Its fix [caused a leak](bugs/sink-misses-restored-database.md) and was removed. A second reader (a model) read the diff. The mark is justified, and the README lists the bug. `recreatedSlot*` is stricter in its input, a gap with an earlier task's message, and checks the error's text. It is weaker in dropping the second start and the gap without such a message. `restoredDatabaseFailsEachStart` covers both, but only for a stream without messages. The two tests have one input and opposite assertions, so a fix must give `outdatedOffset*` a new input |
| `OutageTest.lostMajority*` | It checks the scrape after the first one that has the problem | It failed once in CI: two gauges of one value were read before and after the problem appeared. The assertion and its lack of a retry are unchanged. A second reader (a model) read the diff. As strict: both gauges count the same problem but are read in turn, so the former check had a race. The timeout is the same, and the problem must now last for one more scrape |
| `RewoundClusterBackupTest.restoreAfterARewind*` | It omits the second restart | Unrelated changes shifted its schedule, and it stopped showing its open bug. Of eight variants of its page count and restart, two show that, and this is one. A second reader (a model) read the diff. As strict, but it still depends on its schedule, so a pass would not prove a fix |
| `RealEmbedderTest.recallMatches*` | It sets `vector.cache_threshold_chunks=2000` | Its corpus got an index only at 25 searches a second, so two cases failed on a busy machine, with a recall of 0.99. A second reader (a model) read the diff. As strict: no assertion changed |
| `ClusterCrashTest.forcedRecovery*` | Unchanged, but the controller's refusal now begins like the one that it retries | It failed once, when the controller still knew the survivor as the leader. A second reader (a model) noted that this relaxes the test: the brief refusal is explained, not removed. A lasting one still fails it |
