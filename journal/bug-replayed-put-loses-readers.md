# A put that is replayed on a lost row loses its inherited readers (open)

**Found by** an independent tester of the log (a model).

**How it showed.** Pages with 100 readers were deleted and put again without `readers`. The node was killed before a flush, and a block of rows was damaged.
2 of 200 pages then had their acknowledged version and no readers.

**Cause.** `ReplayCheck` counts an unconditional delete as a replacement of the lost row. The tombstone keeps the readers, though, and the put inherits them.

**Not fixed.** No fix was tried. The row is too large for a hint, so the log has no other copy of the readers. A replay conflict would stop the whole partition, and
its recovery would leave the readers empty too. A fix could take them from a store's row of the new put. No user gains access.

**Test.** `DamagedRowReplaySimulationTest.putAfterADeleteOfALostRowKeepsTheReaders` is expected to fail.
