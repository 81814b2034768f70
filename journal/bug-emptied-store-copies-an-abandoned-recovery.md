# An emptied store copies its peer of an abandoned recovery (open)

- **Found by** an independent tester of [an earlier fix](bug-stores-of-an-abandoned-recovery.md) (a model), on real processes.
- **Symptom.** The store nodes were emptied one at a time, instead of together. In two runs of two, searches then lacked two of three acknowledged pages, with `partial` false and `lag_ms` 0.
- **Cause,** by reading. `RowCopier.storeRows` accepts the peer's checkpoint at 2^43, above the leader's version. The new replica has the leader's epoch, so the check of epochs passes.
- **Not fixed,** for lack of time. Row copies and file copies could refuse a checkpoint above the result of a later linearizable read at the leader.
- **Test.** `CompetingRecoveriesTest.storesThatAreEmptiedInTurnDoNotCopyAnAbandonedRecovery`, expected to fail.
