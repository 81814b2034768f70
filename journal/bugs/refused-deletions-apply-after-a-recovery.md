# Deletions that got 412 applied after a recovery past a lost WAL entry

**Found by** an independent tester of recent fixes (a model), on real processes. It was a regression of [681517da](salvaged-conditions-are-dropped.md), which no release has.

**How it showed.** A page with 500 readers got a small edit, concurrent with a conditional deletion of its workspace. After `recover --accept-data-loss`, 30 of 32 refused deletions had applied.
So had a serial delete of a page with an outdated `If-Match`.

**Cause.** The recovery accepted any condition above a lower bound of the row's original version. A dropped edit left the bound too low.

**Rejected.** Raising the bound at a dropped write. Overlapping entries also leave it too low, and the write that made the condition fail can be in the lost entry.

**Fix.** The bound is gone. `ConditionRecorder` evaluates the condition against the applied state when the leader proposes the entry, and stores the result in the hint.
It stores none if the condition holds while an unapplied write can change the row. Only a salvaged command reads the result, and it passes the condition only if that is true.
Without a result, a delete or restriction of a page removes readers and changes nothing else.

**Tests.** `SalvagedWritesTest.refusedConditionalWritesNeverApply` runs 100 seeds of serial and concurrent writes, with large rows and small edits. Without the fix, 42 fail.
Also `conditionIsUnknown*` and `deleteWithAnUnknown*`. In the tester's script, 0 of 33 refused deletions applied.

**Later.** A write without a result was dropped even if it had succeeded. The leader now [predicts the result](refused-write-removes-readers.md).
Entries of earlier releases have no results.

**Cost,** not measured. The leader keeps a set of the keys of each unapplied entry, and decodes the row of a conditional write once more. Without a current hint, it reads that row on the event loop.
