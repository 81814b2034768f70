# `restore --cancel` missed a restore before its fence

**Found by:** the backup.

**How it showed:** It answered "no unfinished restore", and the restore then replaced the workspace.

**Cause:** It looked only for the fence.

**Fix:** It first ends the running operation, durably, unless that has requested its fence. It then waits for the fence.

**Test:** `RestoreGuardsSimulationTest.cancellationStopsARestoreThatHasNotChangedItsWorkspace`.

**Cost:** None.
