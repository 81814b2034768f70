# A recovery past a lost entry changed the outcomes of racing conditional writes

**Found by** an independent tester of [an earlier fix](refused-deletions-apply-after-a-recovery.md) (a model), on real processes.

**How it showed.** Two writes raced with one `If-Match`, and the delete or restriction lost. After the recovery, 6 of 96 pages had fewer readers.
A delete that had succeeded beside a refused write was dropped, so its page or workspace returned.

**Cause.** The leader recorded no result for a condition behind an unapplied write of the same page or workspace, or behind a failed proposal.

**Fix.**

- `UnappliedOperations` evaluates those writes in log order with the state machine's own `WriteTransaction`, and stores nothing. Until the first one that changes
  a row, each meets exactly the applied state. If there is none, the condition holds. Otherwise it fails.
- That is right only if the earlier entries are in the log. The group appends or refuses a proposal in a later task of the event loop, so an entry with a condition waits for those tasks.
- A proposal that timed out may or may not have applied yet. An entry with a condition then waits for an empty entry, and gets a definite refusal if that fails.

| Rejected, by reading | Why |
|---|---|
| Wait until the unapplied write has applied | A request is one entry, so it would have to be divided. Each conditional write that changes nothing would stop the partition for a commit |
| Answer `DEFERRED`, so that the gateway resends | A stream of redelivered writes of the page would starve the conditional one |

**Tests.** `SalvagedWritesTest.conditionalDeleteAfterAConcurrentRefusedWriteIsKept` and `refusedDeleteAfterAConcurrentWriteKeepsTheReaders` failed before.
`RecordedConditionsTest` compares the recorded results with the outcomes while proposals are refused and expire.
On real processes, the tester's script found 6 of 96 pages changed before the fix and 0 after it. With refused patches beside each write, it found 37 and 0.
While the leader was killed twice and paused once, 24 clients incremented counters on four pages with `If-Match`. None of the 1,648 acknowledged increments was lost.

**Open.** No result is recorded behind an unapplied creation, deletion or reopening of the workspace, nor for a restore behind an import that may overwrite it.
Only a restore can succeed there, and the recovery drops it: `conditionalRestoreAfterAConcurrentReopeningIsKept` is expected to fail. Predicting it needs the
rows after the unapplied writes, which this fix does not keep.

**Cost,** not measured. The leader evaluates an unapplied write once more, on the event loop, if a condition that holds so far depends on it. An entry with a
condition waits for one task of the event loop behind other entries, and for one commit after a timeout. No format changes.
