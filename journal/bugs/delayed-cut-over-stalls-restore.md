# A delayed cut-over stalled a restore for five minutes

**Found by** `RestoreFaultsSimulationTest`, and by an independent tester of the operator's tools (a model) on real processes.

**How it showed.** A take-over stayed at "creating the backup's partitions" until the controller aborted a shard's split, after 300 s. On three real cores, every attempt stalled, so a restore into a cluster with other boundaries never ended.

**Cause.** A restore splits partitions that already refuse the feed. The new store replicas counted the time since their start as lag, so they were ready for the cut-over only during their first second.

**Fix.** The lag does not count for an empty replica whose partition had no version when it opened.

**Test.** `BackupOwnershipSimulationTest.restoreSplitsItsPartitionsAlthoughACutOverIsDelayed`.

**Cost.** None.
