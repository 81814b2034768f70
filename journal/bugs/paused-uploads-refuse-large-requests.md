# One tenant's paused uploads refused the large requests of others

**Found by** an independent tester of the gateway (a model): on a node of 512 MiB, another tenant's `GET` of a 4 MB page got 429.

**Cause.** A workspace may hold two thirds of a gateway's memory, and a request could exceed its own share only while the others held at most half.

**Fix.** The request of a key that otherwise holds at most a sixteenth may exceed its share while the others hold up to four fifths. It counts against
small tenants with at most half of what the others had left, so those are still served. In the tester's script, that `GET` and a batch of 12 MB went from 429 to 200, in one run each.

**Rejected.** Limiting a workspace to half would refuse more edits in `hot-split`, and lower a documented share.

**Cost.** Requests can hold a further 30% of `gateway.max_in_flight_bytes`, which is 7.5% of the heap.

**Still open.** Only one request at a time may exceed its share, and [that can be the paused one](waiting-request-exceeds-share.md). Workspaces that share a key keep the former rule.

**Test.** `SlowTenantSimulationTest.pausedPutsLeaveMemoryForTheLargestRequestOfAnotherKey`.
