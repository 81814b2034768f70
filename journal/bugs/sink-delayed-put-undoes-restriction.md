# A delayed put undid the sink's restriction

**Found by:** an independent tester of the Kafka sink (a model).

**How it showed:** A public edit waited for `max_chunks`, and one of its retries was held in a proxy or a paused gateway. The row became private and the sink restricted its page. The held request then made the page public again, while the task was running.

**Cause:** A `restrict` stores no source version, and the sink forgot a waiting write once a later one replaced it.

**Fix:** A waiting change remembers the writes that it replaced, and [fences](../kafka-sink.md#fences) them with a patch or delete that has a source version.

**Test:** `SinkSimulationTest.delayedPutUndoesNoRestriction`, `replayedRecordWithTheVersionOfAFenceIsValid` and the seeded `invalidRowsAndDelayedRequestsPublishNoPage`.

**Cost:** A fenced page can have no readers until its put applies. No format changed.
