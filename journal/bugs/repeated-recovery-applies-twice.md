# A repeated recovery from a replay conflict applied commands twice

**Found by** an independent tester of the log (a model).

**How it showed.** A node was killed during the `recover --accept-data-loss` that ends a [replay conflict](damaged-row-changes-replay.md), and the command was repeated.
A page that had been put and deleted with `If-Match` returned.

**Cause.** The recovery syncs copies of the commands before the snapshot that skips the originals. After a crash between the two, the next recovery salvaged both.

**Fix.** The recovery command and the copies carry `required_snapshot_index`. While the log lacks that snapshot, a recovery ignores them, and the replica waits for one.
It also waits if the original conflict is resolved meanwhile, because an ordinary replay would apply both.

**Test.** `DamagedRowReplaySimulationTest.recoveryRepeatedAfterACrashAtAnyDiskOperationAppliesEachCommandOnce`.

**Cost.** One optional field in a log entry.
