# A forced recovery ignored a newer backup

**Found by** an independent tester of the log (a model), and reproduced on real processes.

**How it showed.** A single node lost its WAL. `recover --accept-data-loss` continued from its last checkpoint, although the backup had later writes, and the next restore points had the older state.
So did a follower that had been cut off before the other two members were lost.

**Cause.** A recovery read the backup only for a partition without any replica.

**Fix.** From cluster version 5, a recovery that can lose writes compares the survivor's versions with the newest restore point (`SurvivorComparison`). If that has all of the survivor's
acknowledged writes and more, the partition is replaced and filled like one without a replica, and the survivor is quarantined.

| Case | Rule |
|---|---|
| The survivor's unapplied entries go beyond the restore point | It continues, unless another leadership has assigned the restore point's version. Those entries were then never acknowledged |
| It has missed a split | The chains of all parts count, except those of descendants that survive |
| The restore point is of an abandoned timeline, or from before the survivor's last forced recovery | It is ignored |
| An object is missing or damaged | The survivor continues. Every object is read first, because the replacement cannot be undone |
| The bucket does not answer | The recovery is refused and names the cause |

Loading only the later blocks into the survivor was considered. It needs a second kind of load, a division at the backup's splits, and a proof that both have one history. The replacement needs none of those.

**Tests.** `RewoundClusterBackupTest.soleNodeWithoutItsWal*`, `OutdatedSurvivorSimulationTest` and `SurvivorComparisonTest`.

**Cost.** Such a recovery needs the bucket, the controller and a node of each role. It reads the partition's objects three times and rebuilds its stores, and the partition answers 503 meanwhile. There are two new calls.
