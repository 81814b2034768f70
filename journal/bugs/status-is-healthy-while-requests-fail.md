# `status` said "Healthy" while the embedder, the backup or a restore failed

**Found by** an independent tester of the operator's tools (a model), on real processes. The failed restore was a known issue.

**How it showed.** Every hybrid search got 503, or the backup had stopped, or every request got 503 after a failed restore, and `status` ended with "Healthy".

**Cause.** The command judged by the states of nodes and replicas alone. The console had a second, longer computation, which took an unanswered request for the backup as no problem. No heartbeat said that a partition or workspace waits for a restore.

**Fix.** [One list of problems](../one-list-of-problems.md), which the gateway returns and the controller exports.

**Test.** `BackupSimulationTest.statusIsNotHealthyAfterAFailedRestore`, which was expected to fail, `OutageTest`, `ClusterProblemsTest`, `NodeEraserTest.reportsABlockedErasure*` and `ConsoleTest.namesAFailingBackupWithItsCause`.

**Cost.** Optional fields in the heartbeat and the status, which release 0.2.0 ignores. The controller's leader builds a status every 2 s.
