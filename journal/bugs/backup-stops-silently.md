# The backup stopped without a sign

**Found by:** the operator's tools and one of the object stores.

**How it showed:** A leader without `backup.url` wrote no manifests, with metrics of 0. A node without its mount uploaded to its own disk, and `flush` succeeded. After an election during an outage of the bucket, the lag began at 0 and the state was healthy for 75 s.

**Cause:** Only the memory and the settings of the controller's leader knew of the backup, and nothing checked that an upload had reached the leader's bucket.

**Fix:** Log nodes report their URL to the leader, and keep its last progress and failure on their disks. A leader with another URL or none is `failing`, and gives up no lost partition. The leader looks up each uploaded object before a manifest has it. It starts no new backup in a directory that has lost all manifests. A request to the bucket ends after 90 s.

**Test:** `StoppedBackupSimulationTest`, and `DisasterRecoverySimulationTest.leaderWithoutTheSettingDoesNotGiveUpALostPartition`.

**Cost:** One listing for each uploaded object, one call from each log node every 2 s, and the file `backup-progress`, which 0.2.0 ignores. A backup whose directory was emptied needs another URL.
