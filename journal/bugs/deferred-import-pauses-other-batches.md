# A deferred import paused the batches of other workspaces

**Found by** an independent tester of the gateway (a model), by reading.

**Symptom.** In the simulator, 500 deletes in one batch took 5.9 s while another workspace of the partition imported into a slow store. The log
never refuses a delete for that.

**Cause.** Each deferral paused the partition's whole `BulkQueue` for 100 ms. After it, the small window held two writes of each workspace, and
the import's were deferred again.

**Fix.** Only the workspaces of the deferred writes pause. With more than eight, the whole queue still does: the store is then too slow for all, and
the leader would prepare and refuse every queued write ten times a second.

**Cost.** Up to eight more refused requests in each 100 ms.

**Test.** `OverloadSimulationTest.deferredImportDoesNotPauseTheBatchOfAnotherWorkspace`.
