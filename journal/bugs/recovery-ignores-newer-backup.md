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
| The only member has a gap in its log, which the restore point covers, and later entries | `ChainExtension` uploads those as an increment and writes a restore point, which then fills the partition |
| It has missed a split | The chains of all parts count, except those of descendants that survive. Its entries for the undivided range do not count against a chain from after the split. A second tester (a model) showed that an idle part had otherwise vetoed the backup |
| The restore point is of an abandoned timeline, or from before the survivor's last forced recovery | It is ignored |
| An object is missing or damaged | The survivor continues. Every object is read first, because the replacement cannot be undone |
| The bucket does not answer | The recovery is refused and names the cause |

Loading only the later blocks into the survivor was considered. It needs a second kind of load, a division at the backup's splits, and a proof that both have one history. The replacement needs none of those.

**Tests.** `RewoundClusterBackupTest.soleNodeWithoutItsWal*`, `OutdatedSurvivorSimulationTest`, `DamagedLogBackupTest` and `SurvivorComparisonTest`.

**Cost.** Such a recovery needs the bucket, the controller and a node of each role. It reads the partition's objects three times and rebuilds its stores, and the partition answers 503 meanwhile. There are three new calls.

## What remains

If each side has a write that the other lacks, and no extension applies, the survivor continues. The backup's other writes then stay only in the earlier restore points. That takes one of these:

- The same entry is damaged on every member of a larger group. The entries after it can be a deposed leader's, so an increment would keep [versions that another leader has assigned](forced-recovery-commits-uncommitted-entries.md).
  `DamagedLogBackupTest.threeMembers*` is expected to fail.
- The restore point ends before the last gap does, or a split or a restore follows it in the log.
- The survivor has missed a split, and the export of one part is late, so that its chain is older than the survivor while that of another is newer.

Appending the backup's rows to the survivor as salvaged writes would cover these. It was not built: a block has only the last row of a page, whose delta can refer to a text that the survivor lacks or replaces later.
