# The nodes of a cluster that waited for its restore were ready

**Found by** a developer of the backup (a model), by reading.

**How it showed.** The manual says that nodes are not ready during the restore of a cluster. `/readyz` answered 200 while every request got 503.

**Cause.** Readiness depended on leaders and local replicas, and a loading partition has both.

**Fix.** The heartbeat response says when every partition waits for a restore, and `/readyz` is then 503. One loading partition does not count, because the refill of a lost one would take every gateway out of the load balancer. `cluster start` accepts that answer, so that a failed restore can be repeated.

**Test.** `BackupSimulationTest.nodesAreNotReadyUntil*`.

**Cost.** An optional field of the heartbeat response, which release 0.2.0 ignores.
