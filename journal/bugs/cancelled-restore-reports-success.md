# A cancelled restore reported success

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A workspace's restore waited for a store. The operator cancelled it, reopened the workspace and repeated the command. When the store returned, the command reported 3,000 documents, and the workspace was empty.

**Cause.** After the fence, a cancellation only took that fence, and left it to the restore's next write to notice. A restore that had no write left kept running, and the repeated command joined it.

**Fix.** A cancellation takes the fence, stops the restore in any phase, and has the controller store its failure. Only then does it delete and release the workspace. A restore also checks that it
still has its fence before it releases that.

**Test.** `CancelledRestoreSimulationTest.cancelledRestoreFails*`.

**Cost.** None.
