# The backup brought removed content back

**Found by:** the backup.

**How it showed:** Each full copy uploaded text that a small edit had replaced. A vector shard that was rebuilt from the backup kept a deleted workspace's IDs and vectors through `compact`.

**Cause:** A copy had the whole base page of a delta. Loaded vectors were deleted only after 10 idle minutes.

**Fix:** A copy blanks the unused text as the erasure does. An erasure deletes the loaded vectors of a rebuild once the replica serves.

**Test:** `TextDeltaTest.backupLacksTheTextThatADeltaHasReplaced` and `BackupSimulationTest.compactionErasesTheVectorsThatARebuildHasNotUsed`.

**Cost:** A full copy decompresses each page that has a delta. After a restart or the end of a restore, an erasure deletes the loaded vectors at once, so another restore that still runs can embed its chunks again. Waiting for them made `compact` take 10 minutes. The promise check found that in two runs of three. The tests are `compactionDoesNotWait*` in `BackupPaceSimulationTest` and `BackupSimulationTest`. A slow full copy [no longer delays an erasure](backup-snapshot-delays-erasure.md).
