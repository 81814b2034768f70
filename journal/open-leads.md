# Open leads

Independent testers and the authors of the fixes (all models) noted these while reading the code. None has been reproduced or refuted. Bugs that have
been shown are in the [README](../README.md#known-issues).

## Log and controller

- After two recoveries that declared each other's survivor lost, the current one may start while the outdated one runs. If its first heartbeat goes there, it exits and asks for an empty data directory.
- A forced recovery takes a child's epoch from its database, which after a kill can lack the child's own last forced recovery. An overlapping parent then takes its range.
  The simulator showed that only with altered messages, and that test now passes. Nobody has identified the change that ended it.
- In the simulator, a split of a vector shard during a restore embedded its chunks again. By reading, its new replicas do not get the loaded vectors.
- A forced recovery prints the range that the directory has for the partition. If its survivor takes the keys of a lost child too, `--partition` does not say so. A tester (a model) saw that, and it was left for lack of time.
- A tester (a model) once saw a workspace's restore with vectors wait 150 s beside a paused node. It loses no data, and was left for lack of time.
- A gateway may keep answering "two clusters are running" while its controller is down.
- A follower that was resumed after a pause once seemed to hang. Its log was not kept, and 39 repeats did not show it.

## Stores, search and embedder

- If the log cannot be scanned for 30 s right after a forced recovery, the stores' reset may still [erase a page's only text](bugs/store-reset-erases-only-text.md).
- With a silent text shard, hybrid searches with `max_hits_per_document=1` and a timeout of 200 ms took 268 ms, and 203 ms before such a shard was asked again.
- With a delay of 150 s, an overload, splits and a second node that kept being killed, a restarted node's erasure was 59 s overdue. It named a partition without a leader, which the manual excepts. But it kept naming that partition while its retry waited or ran, and the pass took 180 s, so the CPU may have been the cause.
- With a delay of 30 s and a throttled copy, an emptied node's write-ahead log once had a title 43 s after its delete, just after its catch-up. That was not repeated.
- Repeated outages with status 500 may count as crashes of a harmless workspace, if another node embeds the first failed chunk.
- A last text replica with permanent EIO, and one damaged text in the log, may leave the whole shard unavailable. By reading, that is the
  [intended wait](bugs/io-errors-delete-last-text-copy.md), and the node logs its cause.
- `WriteStallLimits.setLimits` writes an OPTIONS file on a nearly full disk. By reading, that happens only before a flush or just after opening, which write files too.
- Under faults, a history check of `e4d6857` noted `lag_ms` over 5 s too high 33 times and 1,305 chunks that were embedded again. Nobody has compared
  those with the documented exceptions.

## Clients and gateway

- `import` reads a self-extracting zip as JSON Lines. It exits with 1 and writes nothing, so that was left.
- A tester (a model) once imported an export of a finalized cluster into a 0.3.0 cluster that was not finalized. `import` exited with 0 but dropped the [remembered restrictions](bugs/export-omits-restrictions.md), and the current readers stayed right. The manual does not say so, and it was left for lack of time.
- The JDK's `HttpClient` may discard the [503 of a stopping gateway](bugs/restart-closes-idle-connections.md) while it takes that connection from its pool. The write would then fail with `outcome_unknown`, which loses nothing. That was left: 300 clients did not show it in 18 restarts, and the JDK has no API for its pool.

## Fixes that no independent tester has attacked on real processes

- The child that survived an earlier release's recovery, the flush before a forced recovery, and a saved directory with overlapping ranges.
- A crash in a forced recovery's WAL write, the order of two recoveries with wrong clocks, the repair of texts before a store's reset, and the hints of late entries.
- The witness's later rules for a forced recovery, under network cuts. By reading, a refused recovery's end may overwrite the announcement of an immediate second one.

## What no independent tester has covered since the fixes

- Faults in workspaces of millions of chunks.

## Seen once or by reading, without a test

- On a cold cluster that lacked CPU, a gateway took a lone workspace's regular puts for a flood, and refused most of them for 30 s, in three of four runs of `hot-split`. By reading, noise keeps a flood of writes below a limit of 3, so only the doubling of its former rate ends it. No fix was tried.
- `compact` took 462 s for a vector shard of 3 million chunks on an idle node. By reading, that is the new codebook and the rebuild, which get an eighth of the cores.
- The first keyword search after a restart of all nodes was once `partial` without hits, at a load average of 120. Four further restarts were complete.
- On saturated nodes, the first read of the witness took over 10 s with a working bucket, so they served without it. Fourteen such starts of a cluster that had been taken over gave no wrong answer.
- `lag_ms` was once 15 s during a blocked fsync.
- `ReadBuffers` can hold 1/32 of the heap's size, at most 64 MiB, in native memory that the memory plan does not count. That was left: `MemoryGovernor` keeps 7% of the node free whatever uses the rest, and no run has shown an effect.
- After half of a workspace got new topics, its rebuilt lists took 186 to 194 bytes for a chunk, against the planned 170.

## After the fixes to release 0.2.0

Independent testers (models) left these without a script.

- A backward clock step about as long as an earlier outage shifts `restore --at`, by reading. It is left because the manifests are then the same as after a restart with a wrong clock and its correction, where the shift is right.
- A new cluster of one node at the seed address of a running cluster once logged no cause for its wait. It was not repeated.
- `backup verify` skips `witness/`. That was left, because no restore reads an older record, and the cluster replaces a damaged newest one (`WitnessSimulationTest.damagedRecordIsReplaced`).
- On nine machines, the backup was four times `failing` for 10 to 20 s. [One cause](bugs/discarded-journal-fails-backup.md) is fixed, and the others were not recorded.
- With a billion chunks, `verify` spent a third of its time on ten key ranges. In [another run](full-size-runs.md#a-billion-again), rewrites of rows and texts tripled the I/O half an hour after the start. Neither was traced.
- On nine machines in an overload, a running node was marked `down` 36 s after a zone's return. That was [on contended hosts](admission-control.md#nine-machines), and was neither traced nor repeated.
