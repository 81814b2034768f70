# Moves of shards made erasure miss its deadline

**Found by** a model that ran the [main job on nine machines](../erasure-cost.md): two nodes were 145 s overdue, with a delay of 1,294 s.

**Causes.** The logs showed the first, and the others followed from reading.

1. A node's pass was complete only when it had erased every replica, also a copy that was still arriving. During a series of splits and moves, passes did not
   complete, although the node's own replicas were erased. A restart then forgot that work.
2. A copy has what its source had yet to erase, and cannot be erased before it has caught up. Nothing bounded that time, nor that of the source's export.
3. The target did not know the age of that content. Each move restarted its wait, and the metric was a guess.

**Fix.**

- The periodic pass omits unfinished copies and running imports, which have a deadline of their own.
- A store replica records its last erasure in its checkpoint. Copies of files and of rows both carry the checkpoint, so the time needs no new message.
- A received replica whose source was due is erased at once. Near the deadline that precedes its cut-over, so no series of moves can overtake it.
- A 48th of the delay before the deadline, an unfinished copy is deleted and starts again from the source, which has been erased by then. The source closes its export.

| Rejected | Reason |
|---|---|
| Erase the source before it serves a copy | It would delay every repair and split in the hours of a pass by a rewrite |
| Pause balancing while a node erases | That is 3 h a day by default, and splits and repairs would still miss the deadline |

`hot-split --scale 0.003` ran on three nodes with a delay of 20 s and a kill. Two copies started again, every split ended, and no answer was wrong.

The first version counted a restarted copy in `worthwise_store_rebuilds_total`, which tells operators of a damaged or deleted replica, and `DeltaFaultsSimulationTest` failed. It is now only logged.

**Tests.** `ErasureSimulationTest.slowMoveDoesNotExtendTheDeadline`, three cases of `NodeEraserTest` and two of `TransitionTest`.

**On real processes.** Three nodes had a delay of 120 s, and a copy that was throttled to last about 3 minutes. Pages were deleted 6 s after it began, and all files were searched every 12 s. One run each:

| Last sight of the deleted text, in s after the delete | Before | After |
|---|---|---|
| Copy of files | 135 | 51 |
| Copy of rows | 159 | 75 |

Both copies ended. Since they took longer than the delay, the target was still reported as overdue later: for 22 s with files, whose age it does not know yet, and for 75 s with rows.

**Cost.** The rows of the three stores have format 4, from cluster version 5. Each erasure of a replica ends with one more small flush. A cut-over in the last eighth of the
delay waits for one rewrite, and a copy that spans the deadline is made twice.

## Log replicas, and later deadlines

The first fix left three gaps, two of them with tests that were expected to fail.

| Gap | Fix |
|---|---|
| A log replica inherited no time, so each move restarted its wait | It stores the time in a row, which a copy of files, a split and a new field of `CopyBatch` carry. Near the deadline, the controller promotes a moved learner only after it has had an attempt. A repair does not wait |
| A replica that had never been erased passed no time on, in the stores too | It stores the time that its node assumes |
| A copy started again only once, and a log replica's copy of rows never | Each starts again at up to four deadlines that it has inherited |

**Wrong guess.** The first version had no limit of restarts, because the deadline is a promise and the end of a copy is not. With a delay of 3 s, a split in `DeltaFaultsSimulationTest` then started again 148 times, and
never ended. A repair would have left its shard with one replica. The runs below had that version, and at most four restarts. From a copy's second restart,
`status` names the cause and the settings, and a saturated node refuses some puts. Erasing an unfinished copy in place would avoid the conflict. It needs the feed beside the copy, which was not built.

**Tests.** `NodeEraserTest.erasesALog*`, `erasesACopy*` and `rebuildFromTheLog*`, and `ErasureSimulationTest.logReplicaNearItsDeadline*` and `copyOfRowsThatSpans*`.

**On real processes.** With a delay of 60 s, a throttled copy of rows ran past its first deadline, and pages were then deleted. The target's files were searched every second for 120 s. One run each:

| Last sight of the deleted text, in s | Before | After |
|---|---|---|
| Text shard | 119, at the end | 30 |
| Log partition | 120, at the end | 27 |

`status` named the cause. Without the throttle both copies ended, and `verify` was clean.

A log replica moved as files in the last tenth of a delay of 360 s. Its sources had the default delay, which stood for a chain of about 170 earlier moves that was not run. Before the fix, the deleted text was still on the
target when the move ended, and for 5 s more. After it, the text was gone 1 s before that end. Two earlier pairs of runs, whose start was not aligned with the wall clock's 24ths, showed no difference.

**An emptied voter.** An independent tester of the fix (a model) found that its copy never started again, because the position that it had lost counted as data. The restart keeps that position, so it no longer counts.
With a delay of 30 s, the tester's script saw a deleted title for 54 s before, and for 23 s after. The last case of `copyOfRowsThatSpans*` fails without it.

**Cost.** A slow copy is made up to five times. A log move can take one more heartbeat.
Both new fields and the row exist only from cluster version 5.

**Open.** A copy that needs longer than the interval of its source's passes, about 16 h by default and 0.4 of a delay of up to 2 h, is erased late in its fifth attempt. `NodeEraserTest.erasesACopyThatSpansFiveDeadlines` is expected to fail.

**Limits.** A shard that has no replica left is rebuilt from the log with at most one restart. A log replica that was behind or damaged keeps its rows during its copy, because they can be the last ones of a document.
Both count as damaged in the manual, and the node reports the delay.
