# A forced recovery ignores a newer backup

**Found by** an independent tester of the log (a model), and reproduced in the simulator. **This is not fixed.**

**How it shows.** A single node loses its WAL. `recover --accept-data-loss` continues from its last checkpoint, although the backup has later writes. The next restore points have the older state.
The earlier ones stay for `backup.retention`, and `restore --at` brings the writes back, which the test checks.

**Cause.** A recovery reads the backup only for a partition without any replica.

**Remedies.** None was built.

| Remedy | What it needs |
|---|---|
| Replace the survivor by a partition that the backup fills, if that has a higher version | A read of the bucket inside the recovery, a rule for a bucket that does not answer, and a way to keep the survivor's uncommitted last writes |
| Load only the later blocks into the survivor | A load into a partition with rows, and a proof that both have one history. A chain's base has no block that starts at the survivor's version |

**Test.** `RewoundClusterBackupTest.soleNodeWithoutItsWal*` is expected to fail.
