# One refused put made each restart of the sink replay every later record

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** One row was above its workspace's `max_chunks`, and others then made 101,000 changes. After each of two restarts, a restriction in another workspace took 39 and 25 s.

**Cause:** The committed offset stays at the first waiting change, and the next task knew nothing else.

**Fix:** The offset's metadata lists the finished ranges after it, which the next task skips. They end at the first change that needs more than its own record: a delete, a patch, a move, an unrestricted page or an
unexplained stale version. With the tester's script, the restrictions took 0.3 and 0.5 s.

**Test:** `SinkSimulationTest.quotaDelaysNoOtherWorkspaceAfterARestart`. The seeded tests restart from that metadata.

**Cost:** Up to 2 KiB of metadata in each commit while a change waits.

## Open

- The metadata holds about 500 ranges. After those, or after a refused move, the next task reads every record: `manyRefusedPutsDelayNoOtherWorkspaceAfterARestart`. Listing workspaces instead of ranges would
  fit, but the task would still read all records.
- A task stops reading when its waiting pages fill its memory. With 1 GiB and `tasks.max=8`, the tester's 50,000 inserts at 10 writes a second delayed another workspace's restriction by over 180 s:
  `rateLimitDelaysNoOtherWorkspaceOfATaskWithoutMemory`. The task could keep only a range of offsets for such a workspace, now that [an older write undoes no restriction](older-write-undoes-restriction.md).
  That replay would also need its own check for backward versions. It was designed this far, and not built.
