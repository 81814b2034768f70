# Log entries carry outcomes

**Problem.** An entry held requests, and every replica evaluated them. That is deterministic only while all replicas, and every replay, have the same rows.
Damage breaks this: a replay met a lost row or text, took a version or failed to, and so renumbered all later writes. A recovery past a damaged entry had the same problem.
Ten or so bug entries, from [the first](bugs/damaged-row-changes-replay.md) to [the last](bugs/refused-write-removes-readers.md), each added a hint, a prediction or a
check, and four known issues remained. All of them guessed a fact that the leader could have recorded.

**Decision.** The leader evaluates once, against the applied rows and an overlay of its appended entries. The entry has the new rows. [The package comment](../server/log/src/main/java/com/worthwise/log/write/package-info.java) has the mechanics.
Deleted: `ConditionRecorder`, `UnappliedOperations`, `GrownRows`, `ReplayCheck`, the writing of hints, and the admission's own prediction of unapplied writes.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| An entry follows a refused proposal or a split | Let it enter the log and fail its `previous_version`. That was the plan, and it has two holes. After the overlay is dropped, a later entry of the new chain can match the version that a timed-out entry of the old one produced. And a recovery cannot tell an entry that did nothing from one that follows the damaged entry, so it would apply writes that were refused | Such entries are not proposed. The evaluation waits one task of the loop for the append, and pauses during a split. The precondition remains as a guard |
| A proposal times out | Drop the overlay | Keep it: a leader never removes its own entries |
| A row changes between the worker's read and the evaluation | Read it again on the loop, as before. Sending the request back to a worker could starve it on a busy page | Applied entries stay in the overlay until the waiting requests are newer, up to 4 MiB |
| A replica has not purged the old row of a deleted workspace | Delete its text blindly. Its index entry, which has the page's ID, would stay, and only that replica knows its version | It reads that row while a purge is running. The read cannot change the outcome |
| Versions after a damaged entry | Keep them. The stores treat that range as lost, and would be rebuilt on reaching it. Adding a constant fails when a recovery is repeated | Renumber, and identify a delta's base by its chunk hashes. That also keeps a small edit that follows a lost small edit |
| A patch of a large row | Log only the changed fields, which needs a read to apply | The whole row. A request's row budget fell from 16 to 4 MiB, to bound the entry |
| Salvaged entries of earlier releases | A simpler, conservative rule. It would assign other versions than on a replica that applied them before the upgrade | `LegacySalvage` keeps the old rules, as a wrapper of the evaluator |

These were decided by reasoning; only the chosen ones were built.

**Layout.** A change's key, row, page and literals are length-delimited values in their stored form. Storing an entry parses no document row; only the feed's `Change` does.

**What was given up.** The hint of a refused write could restore a damaged row by accident. An old entry on a row that damage has altered now always waits for a recovery, where a hint sometimes
replaced the row. That takes a kill, an upgrade and the same damage on every replica.

## Evidence

Commit `d1230b36` loads the log module of release `bf7e083` beside the new one (`-Dreleased.log.jar=PATH`). The next commit removes it.

| Comparison | Size | Differences |
|---|---|---|
| The new pipeline, with refused and expired proposals, elections and a split, against the released evaluator | 300 seeds of 500 steps | None in any result |
| Entries of format versions 1, 2 and 3, half of them salvaged, on both state machines | 3 times 300 seeds of 200 entries | None in any row, or in the result of an unsalvaged entry |

`WritePipelineTest` keeps the first, against a sequential evaluation. `LegacyWritesTest` keeps checksums of the second.

**Raced pages without readers.** After earlier recoveries, 6 of 1,536 pages lacked the readers of an acknowledged patch. The old rules have a case that would do this: a patch that was read before a concurrent put
had an outdated hint, so the page counted as outdated and gained no reader. `OutcomeSalvageTest.patchThatRacedWithAnIntactPutAddsItsReaders` covers it. Those six pages were not traced.

**On real processes.** One entry was damaged on both disks that had it, and `recover` skipped it. All 20 later pages and a delete were kept. The page of a later patch, which added the reader `*` to the lost text, was named in the log and stayed restricted.

## Cost

One thread prepared 20,000 skewed edits of 3.6 KB pages, 50 for an entry, and applied them to three replicas on the simulator's database. It omits Raft, RocksDB and the overlay's upkeep. Six alternating runs
followed a warm-up, on a heavily loaded machine.

| | CPU µs for an edit | Median | Entry bytes for an edit |
|---|---|---|---|
| `bf7e083` | 77, 69, 82, 76, 70, 76 | 76 | 1,048 |
| Outcomes | 56, 68, 92, 60, 79, 68 | 68 | 1,026 |

The difference is within the noise. No cluster was timed.
