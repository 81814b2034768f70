# A deposed leader fenced a workspace that its successor had restored

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** The controller's leader was paused just before a restore with `--overwrite` took its fence. The next leader completed the restore, and a client wrote. When the former leader resumed,
the workspace answered 503 for good, and both remedies, a repeat and a cancellation, deleted that write.

**Cause.** With `--overwrite`, the fence had no condition.

**Fix.** The restore reads the workspace, has the controller confirm that it is still running, and then takes the fence on the condition that the workspace has not been deleted or first written since that read.
Every other restore does one of those. The condition on the deletion needs cluster version 5.

**Test.** `DeposedRestoreSimulationTest`.

**Cost.** One read and one entry of the controller for each restore, and a new field. A restore fails, and must be repeated, if a client deletes or creates its workspace in those milliseconds.
