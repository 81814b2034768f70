# One tenant's paused uploads refuse the large requests of others (open)

**Found by** an independent tester of the gateway (a model): on a node of 512 MiB, another tenant's `GET` of a 4 MB page got 429.

**Cause.** A workspace may hold two thirds of a gateway's memory, and a request may exceed its own share only while the others hold at most half.

**Not fixed.** We considered allowing that up to two thirds, and did not build it. Two keys could then leave almost nothing for small requests, and the smallest heap has no room for
a larger excess. Limiting a workspace to half would refuse more edits in `hot-split`, and lower a documented share.

**Test.** `SlowTenantSimulationTest.pausedPutsLeaveMemoryForTheLargestRequestOfAnotherKey`, which is expected to fail.
