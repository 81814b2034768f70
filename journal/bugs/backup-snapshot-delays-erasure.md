# A long export delayed the erasure of its partition

**Found by:** a tester of the backup, on real processes.

**How it showed:** With a low `backup.max_bytes_per_second`, a deleted title was still in a node's files after three times `erasure.max_delay`. An increment of a lagging backup has the same effect.

**Cause:** An export held one snapshot until its last upload, and an erasure waits for every snapshot.

**Fix:** While a replica's database is being erased, its exports lose their snapshots every 2 s. They continue along the change index from a new one, as a state copy does.

**Test:** `BackupPaceSimulationTest.slowFullCopyNeitherDelaysAnErasureNorShowsAnEarlierFailure` and `BackupExportTest.exportsThatLoseTheirSnapshotsRestoreTheSource`.

**Cost:** A page that changes meanwhile is uploaded again. Beyond the end of its first snapshot, a full copy is not paced.
