# One key's paused uploads in many workspaces kept other keys out

**Found by** an independent tester of the gateway (a model).

**Symptom.** A key paused uploads in hundreds of its workspaces. Every request of other keys on that gateway then got 429.

**Cause.** The memory was shared among workspaces alone. Each of them stayed a small tenant, so together they took the reserve too.

**Fix.** `FairPool` also counts each key. A key gets seven eighths of the pool, and its large tenants four fifths, so that its own light
workspaces are still served. A key that holds little may use half of the reserve for a large request.

**Rejected.** The share of a workspace, two thirds, for a whole key. An application with one key for all workspaces would have lost the fairness
among them, since one workspace could use up the key's share.

**Cost.** Such an application can use 87.5% of `gateway.max_in_flight_bytes`. While one key holds that much, a request of another key that needs
over a sixteenth of the pool still gets 429 (`pausedPutsInManyWorkspacesLeaveMemory*`, expected to fail).

**Test.** `SlowTenantSimulationTest.pausedPutsInManyWorkspacesOfOneKeyKeepNobodyElseOut`.
