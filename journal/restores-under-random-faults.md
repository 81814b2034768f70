# Restores under random faults

**Problem.** Backups and forced recoveries had separate random tests, and none ran a take-over, a lost partition or a workspace's restore under faults.

**Design.** `RestoreFaultsSimulationTest` shuffles six such steps between episodes of all faults. The history checker allows no loss, so `VersionedTraffic` checks the weaker promises across the successive clusters:
no version has two contents, a flush or a take-over keeps what was acknowledged before it, and search agrees with the documents. Restore points without concurrent writes are compared exactly.

| Run | Result |
|---|---|
| About 110 seeds, on successive builds | [A stalled restore](bugs/delayed-cut-over-stalls-restore.md), [missing vectors](bugs/recovery-leaves-vectors-out-of-backup.md), and two [leads](open-leads.md#log-and-controller). No lost or wrong document |
| Without [the fork of a forced recovery](bugs/forced-recovery-commits-uncommitted-entries.md) | Seed 1 has one version with two contents |
| Without [the bounds of a state copy](bugs/state-copy-during-restore-loses-pages.md) | Seeds 19 and 33 of 36 of `restoresAFullCopyToEveryReplica` have differing replicas, and pass with the fix |

**What failed.** The long test alone missed the last bug in over 30 seeds. A restarted follower now [reads the write-ahead log](wal-history.md) instead of copying state, so the test must empty one, and only once, because a second copy replaces the damaged one.
