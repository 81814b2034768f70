# A waiting put published a page that an invalid patch had restricted

**Found by:** an independent tester of the Kafka sink (a model).

**How it showed:** A public edit waited for `max_chunks`. The next update omitted the text and had 1,001 readers, so the sink restricted the page and skipped it. When the limit was lifted, the edit made the page public.

**Cause:** A patch does not replace the put before it, and its `restrict` stored no source version.

**Fix:** The invalid patch [fences](../kafka-sink.md#fences) the readers at its own version, so the put writes only the other fields. If the page is absent, the fence stays pending until the put has created it.

**Test:** `SinkSimulationTest.waitingPutUndoesNoRestrictionOfAnInvalidPatch`, `invalidPatchesBehindWaitingPutsDelayNoOtherWorkspace` and the seeded `invalidRowsAndDelayedRequestsPublishNoPage`.

**Cost:** That fence is probed once a second while the put waits.
