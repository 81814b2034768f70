# One refused put made each restart of the sink replay every later record

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** One row was above its workspace's `max_chunks`, and others then made 101,000 changes. After each of two restarts, a restriction in another workspace took 39 and 25 s.

**Cause:** The committed offset stays at the first waiting change, and the next task knew nothing else.

**Fix:** The offset's metadata lists the finished ranges after it, which the next task skips. They end at the first change that needs more than its own record: a delete, a patch, a move, an unrestricted page or an
unexplained stale version. With the tester's script, the restrictions took 0.3 and 0.5 s.

**Test:** `SinkSimulationTest.quotaDelaysNoOtherWorkspaceAfterARestart`. The seeded tests restart from that metadata.

**Cost:** Up to 2 KiB of metadata in each commit while a change waits.

[Deferred records](sink-memory-full-of-refused-puts.md) cover what the ranges cannot list.
