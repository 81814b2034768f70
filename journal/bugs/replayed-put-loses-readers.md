# A put that is replayed on a lost row loses its inherited readers (partly open)

**Found by** an independent tester of the log (a model).

**How it showed.** Pages with 100 readers were deleted and put again without `readers`. The node was killed before a flush, and a block of rows was damaged.
2 of 200 pages then had their acknowledged version and no readers.

**Cause.** `ReplayCheck` counts an unconditional delete as a replacement of the lost row. The tombstone keeps the readers, though, and the put inherits them.

**Fix.** A put that inherits the readers of a tombstone carries that row as a hint, within another 1 MiB for each request. `ReplayCheck` restores the tombstone from it.

| Rejected, by reading | Why |
|---|---|
| A replay conflict | It stops the whole partition, and its recovery leaves the readers empty too |
| Take the readers from a store's row of the new put | They can be from a later write. If a forced recovery drops that one, an older text gets its readers |

**Test.** `DamagedRowReplaySimulationTest.putAfterADeleteOfALostRowKeepsTheReaders` failed before. On real processes, the tester's script found 2 of 200 pages without readers
before the fix, and none after it.

**Open.** There is no such hint if the leader reads the row before the delete has applied, or beyond the allowance: `putInOneBatchWithTheDeleteOfALostRowKeepsTheReaders`
is expected to fail. No user gains access.

**Cost,** not measured. The entry of such a put is about as large as if it had listed the readers.
