# The vectors of a cancelled restore outlasted `compact`

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** After `restore --cancel`, `compact` succeeded, but the files still had the document IDs and vectors of the deleted workspace.

**Cause.** Only a successful restore unloaded its vectors. An erasure deleted them once they were unused for 10 minutes, and until then reported success without them.

**Fix.** A workspace's restore that fails or is cancelled unloads its vectors, which also stops their load. An erasure no longer skips loaded vectors: it waits and names them until the restore has ended, for at most 10 minutes after the last load, or an eighth of `erasure.max_delay`.

The first fix waited until they were unused for 10 minutes. A new tester (a model) showed that an ordinary undo uses them too, and so blocked the erasure without a bound.

**Test.** `BackupPaceSimulationTest.compactionErasesTheVectorsOfACancelledRestore` and `editsThatUseLeftoverVectors*`.

**Cost.** `compact` waits for a running restore. If a replica has missed the unload, it fails with that cause for up to 10 minutes. A restore that an erasure outwaits embeds its remaining chunks again.
