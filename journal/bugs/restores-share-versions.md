# Two restores of one point issued the same versions

**Found by** an independent tester of the clients (a model), by reading.

**How it showed.** In the simulator, two clusters gave their first deletion of a workspace the same version. An `If-Match` or `if_deleted_version` from the first then passes at the second.

**Cause.** Both continued 2^36 above the backup's highest version. Without a take-over, the first leaves no trace in the bucket.

**Fix.** A restore skips a random number of versions between 2^36 and 2^37. After n writes, the two ranges overlap with a probability of about n / 2^35. Excluding that would need a write to the bucket, which a drill must not make.

**Test.** `BackupOwnershipSimulationTest.twoClustersFromOneRestorePointIssueDifferentVersions`.

**Cost.** None.
