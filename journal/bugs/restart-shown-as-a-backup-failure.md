# A rolling restart showed the backup as failing

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** `status` named the critical problem `backup_failing` for one round. With an interval of 1 s, that happened in five of six restarts.

**Cause.** A round asks one replica of each vector shard for its increment. If that node was stopping, the failure was reported at once, although the next round asks the other replica.

**Fix.** An increment whose source is unreachable or unavailable counts as failed only if the previous one failed too. Every other failure counts at once, as before.

**Test.** `BackupPaceSimulationTest.stopOfOneVectorNodeIsNoFailure`.

**Cost.** A shard without any replica is reported one `backup.interval` later.
