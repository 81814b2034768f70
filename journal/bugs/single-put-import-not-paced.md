# An import by single puts delayed other workspaces

**Found by** a reviewer of the changed tests (a model). It was a regression of [an earlier fix](edits-paced-as-an-import.md).

**Symptom.** In the simulator, 200 concurrent puts of 100 KB met a slow text store, and another workspace's batch waited 5 s for its acknowledgement.

**Cause.** The gateway tells an import from edits by the size of a request. At 32 KiB it paced the edits of large pages, and at 256 KiB it no longer
paced this import. No threshold separates the two, because an edit sends the whole page too.

**Fix.** The log's leader has the stored page. `BulkWindow` now also paces a single put whose *new* chunks are over 16 KiB of work, once its workspace
has had 256 KiB of paced puts in that second. Such puts get one and a half windows: less than a light workspace, and more than an import by batches.

**Cost.** These puts wait in `DeferredPuts`, so beyond 256 at a gateway they can get 429. Single puts above 256 KiB of a busy workspace get one and a half windows instead of two.

**Tests.** `OverloadSimulationTest.importOfSinglePutsDoesNotDelayAnotherWorkspace`, and `editsOfLargePagesAreNotPacedAsAnImport` for the opposite mistake.
