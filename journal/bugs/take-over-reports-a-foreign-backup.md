# After a take-over, `status` said that the backup was another cluster's

**Found by** an independent tester of the operator's tools (a model), once. A developer (a model) repeated it by following the manual.

**How it showed.** `restore --take-over` succeeded. For 7 s, `status` then had the critical problem "holds the backup of another cluster", and advised a take-over.

**Cause.** The coordinator reported the result of its last round, which preceded the claim, for up to `backup.interval`.

**Fix.** The report compares the last manifest with the cluster's present timeline, and is `starting` until the next round.

**Test.** `BackupOwnershipSimulationTest.backupIsNotForeignOnce*`.

**Cost.** None.
