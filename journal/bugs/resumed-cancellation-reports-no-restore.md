# A cancellation that had worked reported no restore

**Found by** an independent tester of recoveries (a model), on real processes.

**How it showed.** The controller's leader was paused just after it had accepted `restore --cancel`. The restore was cancelled, and once the workspace was deleted, but the command failed with "has no unfinished restore".

**Cause.** The next leader repeated the cancellation, and found neither a running restore nor a fence.

**Fix.** A cancellation stores its outcome as a checkpoint before it stops a restore without a fence, and before it releases a fence. The next leader reports that.

**Test.** `CancelledRestoreSimulationTest.nextLeaderReports*`.

**Cost.** One entry of the controller for each cancellation.
