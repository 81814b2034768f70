# A restored cluster issued its versions again

**Found by:** the backup.

**How it showed:** The former cluster had had a forced recovery. The restored one lost a partition without a backup, and the replacement started below its acknowledged versions.

**Cause:** A replacement's first version follows from the count of forced recoveries in the epoch, which a restore did not carry over.

**Fix:** The last step of a load raises that count to match the version.

**Test:** `DisasterRecoverySimulationTest.restoredClusterReplacesALostPartitionAboveTheVersionsOfItsBackup`.

**Cost:** The step sets an existing flag, from cluster version 5 on. A cluster that 0.2.0 has restored keeps its count.
