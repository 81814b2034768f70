# The sink ignored a record that its worker had dropped

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** With `errors.tolerance=all`, the converter could not parse a restriction. The page stayed public with `RUNNING` tasks.

**Cause:** The worker passes no such record to the task, and the guide only advised against the property.

**Fix:** With that property, a gap in a `debezium` topic fails the task, also after the last record.

**Test:** `SinkTaskTest.recordThatTheWorkerHasDroppedFailsTheTask`.

**Cost:** With that property, a transactional producer or a filter fails the task too. A `plain` topic is not checked, because it may be compacted.
