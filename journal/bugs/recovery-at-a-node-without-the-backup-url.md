# A recovery at a node without `backup.url` left a lost partition empty

**Found by** the author of the backup's fixes (a model), by reading.

**Cause.** The node that ran `recover` chose between the backup and an empty partition by its own settings.

**Fix.** Such a node asks the controller's leader whether the cluster has a backup, and the step fails while that is unknown.

**Test.** `DisasterRecoverySimulationTest.recoveryAtANodeWithoutTheSetting*`.
