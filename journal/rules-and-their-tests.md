# Which test holds which rule

An index from each case of a [guarantee](../docs/guarantees.md), each protocol rule and each known failure of such systems to the test that fails if it is broken.
`DocumentationTest` checks that these tests exist.

## Guarantees

### An acknowledged write survives

| Case | Checked by |
|---|---|
| Every read | `ACKED_WRITE_SURVIVES` |
| Power loss, with lost unsynced writes | `ClusterFaultTest.keepsAcknowledgedWritesWhenEveryNodeLosesPower` |
| `kill -9` of every real process under load | `ClusterCrashTest.keepsEveryAcknowledgedWriteWhenAllProcessesAreKilled` |
| An old or empty disk | `ClusterFaultTest.keepsAcknowledgedWritesWhenAVoterReturnsWithAnOldDisk`, `RestartRuleTest` |
| Restarts with any disk while a machine is lost | `SkippedVoterTest`, `RandomFaultTest`, `LostMachineSimulationTest`, `LostMachineTest` |
| Corruption, failed fsync, full disk | `DiskFaultTest`, `LogCorruptionTest`, `LogCorruptionSimulationTest`, `ClusterFaultTest.acknowledgesNothingWhileFsyncFailsOnTwoLogNodes` |
| Recovery by an operator | `LostNodeRecoveryTest`, `LostMachineTest`, `LogServiceTest.forcedRecoveryDoesNotReuseLostVersions`, `ClusterCrashTest.forcedRecoveryContinuesFromOneLogNode` |

### A write takes effect once, or not at all

| Case | Checked by |
|---|---|
| Every write | `REFUSED_WRITE_HAS_NO_EFFECT`, `WRITE_APPLIES_ONCE`, `CONDITION_IS_ENFORCED` |
| Lost responses and resends | `WriteSimulationTest` |

### Every write reaches every store

| Case | Checked by |
|---|---|
| The end of every run | `STORES_CONVERGE` |
| Removed content is in no file | `ErasureTest`, `NodeEraserTest` |
| A write lands in two stores and not in the third | `ClusterFaultTest.acceptsWritesWhileAWholeStoreIsDown` |
| A store lost every replica | `TopologyChangeTest.rebuildsAStoreThatLostEveryReplicaFromTheLog` |
| Old batches and embedding results arrive late | the scenario `pause-and-replay` |
| A workspace is deleted during a backlog | the scenario `delete-during-backlog` |
| Verification finds what is planted | `VerificationTest`, `PendingChunksTest.verificationFindsMissingOrphanedAndMismatchedRows` |

### Search returns nothing deleted or stale

| Case | Checked by |
|---|---|
| Every hit | `NO_DELETED_HIT`, `NO_STALE_HIT`, `CONTENT_MATCHES_VERSION`, `HIT_IS_PERMITTED` |
| All stores are cut off from the log | `ClusterFaultTest.servesNoStaleHitFromStoresThatAreCutOffFromTheLog` |
| A replaced title in the modes `keyword` and `hybrid` | `KeywordIndexSimulationTest.laggingTextStoreGivesNoHitOnReplacedContent` |
| A deposed leader | `LogServiceTest.deposedLeaderDoesNotAnswerAVersionCheck` |

### Versions never go backwards, and no hit appears twice

| Case | Checked by |
|---|---|
| Every response | `VERSIONS_NEVER_GO_BACKWARDS`, `NO_DUPLICATE_HIT` |
| A fault in each participant at each step of a split or move | `TopologyFaultTest` |
| An old owner wakes | `ClusterFaultTest.fencesAnOldOwnerThatWakesWithoutTheLog` |
| Repeated splits under load | the scenario `hot-split` |

### A response says what it lacks

| Case | Checked by |
|---|---|
| Every response | `SEARCH_IS_COMPLETE`, `FRESHNESS_IS_TRUTHFUL`, `SCORES_ARE_CORRECT` |
| Keyword matches and scores through edits, crashes and splits | `KeywordIndexSimulationTest`, `PostingsDatabaseTest` |
| The nearest 1,000 candidates are stale | `SearchSimulationTest.refillsPast1000StaleCandidates` |
| Clock jumps | `LogServiceTest.logTimeIgnoresWallClockJumpsAcrossAFailover`, `LogServiceTest.logTimeIncludesTheDowntimeAlthoughTheWallClocksWereSetBack` |

### Other cases

| Case | Checked by |
|---|---|
| An import does not delay other workspaces | `EmbedderFaultsTest.importThatSaturatesTheEmbedderDoesNotDelayOthers` |
| A full backlog refuses only puts that add chunks | `EmbeddingCostTest.fullBacklogRefusesOnlyPutsThatAddChunks` |
| Requests continue without the controller | `ClusterFaultTest.servesRequestsAndFailsOverWhileTheControllerIsUnreachable` |
| Restarts beside a lost zone | `ZoneLossSimulationTest.resumesAfterEachRestartBesideARandomlyLostZone` |
| A rolling restart fails no request | `RollingRestartTest` |
| Keys, refusals, logs and the console on real clusters | `SecurityTest`, `AdminApiTest`, `TlsClusterTest`, `ConsoleTest` |

## Simulations

| Class | Runs |
|---|---|
| `RandomFaultsSimulationTest` | Random faults on every role, also while the model changes. The seed also selects the topology |
| `ReembeddingSimulationTest` | A change of the model with splits, crashes, a cancellation, a saturated or failed embedder, and too little disk |
| `LogFaultsSimulationTest`, `StoreFaultsSimulationTest` | Random faults during splits and moves |
| `DeltaFaultsSimulationTest` | The same with long pages, whose edits are deltas. No store may rebuild itself |
| `MembershipFaultsSimulationTest` | Crashes inside log splits, state copies, drains, nodes that return at the same address, and old and empty disks |
| `ZoneLossSimulationTest` | Restarts with any disk beside a lost zone, after each of which service must resume; power losses |
| `GrayFailureSimulationTest` | Random zone losses, partial and one-way cuts, lost large messages and blocked disks. Every ready gateway must serve while the fault lasts |
| `DegradedTimeSimulationTest` | The degraded time of a zone's pause, cut or power loss, with its return |
| `LogCorruptionSimulationTest` | Damaged rows and texts on all log and controller replicas at once. `LogCorruptionTest` flips bits in real files |
| `TopologyFaultTest` | Kills, pauses or destroys each participant at each step of a shard split, shard move, log split and log move |
| `TopologyChangeTest` | Splits in a row, during a backlog, during a deletion and past a paused store; repairs; growth and drains |
| `ClusterFaultTest` | One directed fault at a time |

## Protocol rules

| Rule | Test |
|---|---|
| A restart asks the newest membership | `RestartRuleTest.asksTheVotersOfTheNewestMembership` |
| Reports echo the incarnation | `RestartRuleTest.discardsReportsForAnEarlierIncarnation` |
| Reports follow fsync | `RestartRuleTest.reportsOnlyWhatIsDurable` |
| A restart copies the best log | `RestartRuleTest.copiesTheBestLogBeforeItVotes`, `RestartRuleTest.asksAgainWhenTheBestLogDisappears` |
| A replayed split gives an untrusted child | `RestartRuleTest.distrustsAChildThatAnOldDiskCreatesAgain` |
| A child starts from a snapshot | `PartitionSplitTest.learnerOfAChildGetsTheInheritedDocumentsAndReplacesAMember` |
| The feed checks the range | `PartitionStateTest.storePausedAcrossASplitIsRedirectedAndMissesNoChange` |
| Writes check the range | `PartitionStateTest.writeOrderedAfterTheSplitDoesNotLandInTheParent` |
| A deletion reaches every overlapping shard | `PartitionStateTest.deletionReachesAShardThatStartsInsideTheWorkspace` |
| The feed carries whole documents | `PartitionStateTest.patchIsFedAsTheWholeDocument` |
| A batch starts at the applied version | `FeedTest.delayedBatchDoesNotRestoreDeletedDocument` |
| Freshness waits at the barrier | `FeedTest.freshnessWaitsAtBarrierForSkippedVersion` |
| A search pins metadata | `SearchSimulationTest.documentKeepsOneVersionAcrossRefillRounds` |
| A pending chunk inherits its age | `PendingChunksTest.replacementInheritsThePendingAgeAlsoAcrossRestart` |

## MicroRaft's behavior

| The library | Test |
|---|---|
| Swallows exceptions of the state machine | `DiskFaultTest.haltsWhenTheStateMachineThrows` |
| Leaves durability to the host | `DiskFaultTest.doesNotCountTheLeaderBeforeItsOwnFsync`, `DiskFaultTest.confirmsReadsAndKeepsTheLeaderWhileTheFollowersFsyncsAreStalled` |
| Does not catch up a follower that lost entries | `RestartRuleTest.catchesUpUnderTheSameLeaderAfterLosingItsDisk` |
| Keeps entries on the heap | `BoundsTest.boundsTheHeapForADeadFollowerWhichThenCopiesState` |
| Truncates before it installs a snapshot | `MembershipTest.resumesACopyAfterACrashAndDoesNotServeMeanwhile` |
| Replays applied entries at a restart | `DiskFaultTest.reclaimsTheWalAlthoughOneGroupIsIdleAndRestartsFromCheckpoints` |
| Commits with two of four voters | `MembershipTest.needsThreeOfFourVotersForWritesAndReads` |
| Forgets the committed membership | `MembershipTest.doesNotReportARemovedMemberAfterARestart`, `MembershipTest.givesAReturningNodeANewReplicaId` |
| Has timeouts in whole seconds | `FailoverTest.replacesAPausedLeaderWhichThenRefusesReads` |

## Common failures of search pipelines

| Failure | Test |
|---|---|
| Deletes are lost in a handoff | `TopologyFaultTest`, `TopologyChangeTest.leavesNoRowOfAWorkspaceThatIsDeletedDuringItsSplit` |
| Compaction drops deletes | `RecoveryTest.contentsAreIdenticalAcrossCompactionAndRestart` |
| A restarted replica misses deletes | `RecoveryTest.catchesUpFromOldDisk`, `ClusterFaultTest.acceptsWritesWhileAWholeStoreIsDown` |
| A returning node resurrects a document | `ClusterFaultTest.servesNoStaleHitFromStoresThatAreCutOffFromTheLog`, the scenario `pause-and-replay` |
| A re-created workspace gets old content | `PendingChunksTest.workspaceDeletedAndRecreatedDuringStallKeepsOnlyNewContent` |
| A transfer loses queued work | `TopologyChangeTest.splitsDuringAnEmbedderBacklog` |
| Resharding overlaps or drops keys | `TopologyChangeTest.splitsAStoreThreeTimesInARowWithoutRefusingAWrite`, the scenario `hot-split` |
| Cleanup releases both copies | `ClusterFaultTest.splitsMovesAndCompactsAtOnceWithSlowCopies` |
| Dead candidates shorten the result | `SearchSimulationTest.refillsPast1000StaleCandidates` |
| Recall decays under churn | `CodeIndexTest.recallHoldsThroughRoundsOfOnePercentChurnWithDriftingTopics` |
| Near-duplicates hide other pages | `SearchTest.copiesOfATemplateDoNotHideUniquePages` |
| A shortened page leaves chunks | `PageContentTest.shortenedPageLeavesNoChunks` |
| Identical pages are not deleted | `PageContentTest.copiesOfOneTextAreIndependent` |
| A write reaches only some stores | `ClusterFaultTest.acceptsWritesWhileAWholeStoreIsDown` |
| Unchanged chunks are embedded again | `EmbeddingCostTest.embedsOnlyNewChunks` |
| A watermark passes failed embeddings | `ClusterFaultTest.losesNoChunkWhoseEmbeddingFailedBeforeARestart` |
| A restored store counts as indexed | `ClusterFaultTest.convergesAfterEveryReplicaOfAStoreIsRolledBackAndThenWiped` |
| Embedder errors become vectors | `OpenAiEmbedderTest`, `EmbedderFaultsTest.outageLosesNoChunkAndIsRetriedAtABoundedRate` |
| A surrogate pair is divided | `ChunkerTest.keepsEmojiWholeAtEveryOffset`, `InvalidRequestTest` |
| Multi-byte text is lost | `PageContentTest.chunksMultiByteTextAtCharacterBoundaries` |
| A long line is not divided | `PageContentTest.chunksLargestPagesWithoutSeparators` |
| CRLF text is one chunk | `PageContentTest.dividesAllLineEndingsAlike` |
| A control character blocks a store | `PageContentTest.acceptsEveryControlCharacterInTextAndTitle` |
