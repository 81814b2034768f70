# A workspace's restore succeeded without its content

**Found by:** the backup.

**How it showed:** Its partition was lost and replaced during the restore, which then reported success with the old content.

**Cause:** A missing fence counted as a released one.

**Fix:** The restore fails if the partition's count of forced recoveries has changed since the fence. A resumed one that finds no fence succeeds only in a partition without such a recovery. A cluster's restore checks each partition's loaded version before it lets them serve, and at its end.

**Test:** `DisasterRecoverySimulationTest.restoreOfAWorkspaceFailsIfItsPartitionIsReplaced`.

**Cost:** In a partition that was ever recovered, a complete restore is reported as failed if the leader changes between its last step and its record. Storing the count would have changed two formats.
