# A drain that waited for disk space named no cause

**Found by** a developer of the stores (a model), on real processes.

**How it showed.** With 24 MiB free on each of four nodes, a drain stayed at "moving 26 replicas off node node-3".

**Cause.** The planner found no target above `placement.min_free_disk`, and the drain's detail did not depend on that.

**Fix.** The detail names the other running nodes that are below that setting. It does not name one that is above it by less than a replica's size.

**Test.** `ControllerServiceTest.explainsADrainThatWaitsForDiskSpace` failed before the fix.

**Cost.** None.
