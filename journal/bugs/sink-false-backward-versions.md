# The sink took harmless records for versions that went backwards

**Found by:** an independent tester of the clients (a model).

**How it showed:** Valid pages were restricted or missing, and the task failed: after an outage in a replay, after a change of `attribute.fields`, with one page in two partitions, and after an upsert that waited for a delete.

**Cause:** 30 s without a record counted as the end of a partition. A conflict did not count as the arrival of the stored version. The successor was expected in the same partition. And the example's trigger draws a version before its insert waits.

**Fix:** The end of a partition is probed, any record with the stored version ends the wait, and commit times order the records of two partitions. [The design](../kafka-sink.md#the-redesign) has the rules. `pages.sql` gives a row a new version if another was drawn during its insert.

**Test:** `SinkSimulationTest.pauseAndOutageInAReplay*`, `SinkTaskTest.replayWithOtherFields*` and `lateRecordsOfTheFormerRow*`, and `PostgresPipelineTest.insertWhileTheIdIsFreed`.

**Cost:** An insert that overlaps another session's write is published twice.
