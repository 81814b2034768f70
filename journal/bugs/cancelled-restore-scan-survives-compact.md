# The temporary database of a cancelled restore outlasted `compact`

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A workspace's restore was cancelled while the S3 server was paused. `compact` succeeded, and the files still had the workspace's document IDs and attributes.

**Cause.** The job deleted the database of its scan only at its end, which waited for the bucket. No erasure knew that database.

**Fix.** A running job is an erasure target. An erasure deletes its database unless the restore still has its fence, in which case the rows are those that the workspace gets.

**Test.** `CancelledRestoreSimulationTest.compactionErasesTheScan*`.

**Cost.** None.
