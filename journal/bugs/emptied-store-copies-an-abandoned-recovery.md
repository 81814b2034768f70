# An emptied store copied its peer of an abandoned recovery

**Found by** an independent tester of [an earlier fix](stores-of-an-abandoned-recovery.md) (a model), on real processes. The author of this fix (a model) showed the repair and the erasure in the simulator.

**How it showed.** The store nodes were emptied one at a time, instead of together. In two runs of two, searches then lacked two of three acknowledged pages, with `partial` false and `lag_ms` 0.
An automatic repair onto a spare node did the same, and returned a discarded write as a hit. `compact` also succeeded although no store had applied a deletion.

**Cause.** A copy accepted the peer's checkpoint at 2^43, above the leader's version. The new replica had the leader's epoch, so the check of epochs passed.
The peer had stopped serving, but still counted as caught up for copies and erasure.

**Fix.**

- Row and file copies send their partition's epoch. A source whose epoch counts more forced recoveries refuses, so the replica is rebuilt from the log. Splits and repairs use the same copies.
- A replica that has found its recovery abandoned does not count as caught up or as the owner, and refuses pulls of vectors. So does any replica for an owner with fewer recoveries.
  By reading, an emptied owner would otherwise wait for its peer's version, and an emptied follower would stay fenced by its peer's epoch.

A comparison with the leader's version was rejected: a file copy would have to be discarded afterwards, and a wrong verdict would delete data. A refusal deletes nothing.

**Tests.** `AbandonedStoresTest` and `CompetingRecoveriesTest.storesThatAreEmptiedInTurnDoNotCopyAnAbandonedRecovery` failed before the fix.
The tester's case passed once on real processes: no wrong answer, and all three pages after the first node was emptied.

**Cost.** Two optional request fields. A copy that runs during a forced recovery is refused until it has learned the new epoch.
