# Changes to the tests of release `e4d6857`

**Reviewer:** a second reader (a model), who wrote none of the changes. The review is by reading; it ran no test.

It covers each removed or changed assertion, limit, timing, workload and seed in the tests, checkers, mutations and harnesses of that
release. It asks whether the old test was wrong, and whether the new one is as strict.

## Weaker

| Test | Change | Verdict | Remedy |
|---|---|---|---|
| Promise check, `checkSourceVersions` | Accepts `stale_source_version` at an equal source version if the stored content differs | The old check was wrong for the repeat of a superseded write. The new one also accepts that code for a different operation that never applied, where the manual requires `source_version_conflict` | Require that an attempt of the same write got 200 or an unknown outcome |
| `BulkClassificationTest` | Its sizes follow the threshold from 32 to 256 KiB. 100 concurrent puts of 64 KiB are no longer bulk | The old case asserted [a bug's cause](bug-edits-paced-as-an-import.md), and each branch is still covered. But no test shows that an import of such puts leaves other workspaces alone | A simulation of that import, which bounds another workspace's lag |

Both remedies were applied. The new simulation, `OverloadSimulationTest.importOfSinglePutsDoesNotDelayAnotherWorkspace`, fails, and is a known issue.

## The old test was wrong, and the new one is as strict

| Test | Change | Why |
|---|---|---|
| `DocumentApiTest`, `BackpressureTest`, `LogModel` | The repeat of an undone write gets 409 instead of 200 | The released manual says so. A repeat that is still in effect must get its first version, as before |
| `KeywordIndexSimulationTest` | 0 dropped candidates instead of 200 | The 200 were [the bug](bug-hidden-pages-displace-keyword-hits.md). The expected hits are the same |
| `ListingApiTest` | A restored tombstone lacks a field whose source version directly follows the delete's | [Erasure requires it](bug-tombstone-keeps-title.md). The comparison is still exact |
| `LogCorruptionTest.tableBlockThatNoReplicaCanReadCostsOnlyItsDocuments` | Removes the stores first | It expected a loss although a store had a copy. Its assertions are the same, and a new test has the old workload and allows no loss |
| `UpgradeTest.checkNoReplicaWasRebuilt` | Allows the log line about postings of an earlier release | The released manual requires that rebuild after a change of the analysis. The older fixtures have no postings |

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

[test-review.md](test-review.md#five-weakened-tests-revisited) has the reasons for the last three. Those bounds limit cost, not answers.

## Equivalent

| Test or harness | Change |
|---|---|
| The two fixtures of 0.1.0 | Repacked. Extracted, they differ only by RocksDB's `LOG` files |
| `released-formats.txt` | Describes `e4d6857`, the last release, with that release's format versions |
| The fake embedder's `/stats`, `ScriptedEmbedder` | They skip probe texts by their prefix. Every chunk still counts |
| `SimulatedNode` | The random draws are the same, and a reported defect fails the test by default |
| `SimulatedCluster` | Tells a seed whether this is its first start, which stands for the file beside the secret. `SeedRestartTest` has the cases without that file |
| `HotSplit`, `Resize` | The same limits. Only the new option `--kill-during-split` lifts the bound on embedded chunks |
| `bin/test-mutations` | Only additions |
| All others | Added cases, new constructor arguments, moved methods |
