# Many refused puts of one workspace delayed the deletes of all others

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** With 1 GiB and `tasks.max=8`, 50,000 inserts at 10 writes a second delayed another workspace's restriction by over 180 s. After a restart behind more than 500 refused puts, the task read every later record again.

**Cause:** Each waiting page took memory, so the task stopped reading. The offset's metadata had one range for each refused put.

**Fix:** A full task forgets the later half of each queue's evicted puts, whose pages are restricted, and keeps one offset for their workspace. Reloads replay that workspace from there, in turns with new records, until they reach those.
A stale change of such a replay is overdue only once the replay has ended. The metadata names the waiting workspaces in a set of 4,096 bits, so the next task starts at the first unrestricted record and defers the rest in the same way.
With the tester's script, the first restriction took 20 s, in which the task read the 50,000 records, and five later ones 0.5 to 1.0 s.

**What failed:** An independent tester (a model) showed two false reports of backward versions in the first version, on real processes. A new task applied its first batch and then skipped its successors, so that batch is now
a reload. A replay did not count a successor that still waited. See `restartBehindARefusedMove*` and `deferredPutWithAWaitingSuccessor*`.

**Test:** `SinkSimulationTest.rateLimitDelays*`, `manyRefusedPuts*`, `taskWithoutMemoryWaits*` and the seeded `deferredPages*`.

**Cost:** Up to 0.7 KiB more metadata. A replay resends the workspace's later records too, which count against its rate. Before cluster version 5, a replayed put's readers hold until the replay reaches its successor, as after a restart.
A put that a patch follows is not deferred, so such pairs can still fill the memory. They need a table without `REPLICA IDENTITY FULL`.
