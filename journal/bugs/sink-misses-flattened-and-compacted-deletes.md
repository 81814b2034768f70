# The sink missed flattened and compacted deletes

**Found by:** the author of the sink's redesign (a model), by reading.

**How it showed:** After `ExtractNewRecordState`, a delete got 409, and its page was only restricted. In a compacted topic only a delete's tombstone remains, which the sink ignored.

**Cause:** A flattened delete has the version of its row's last put. A tombstone has neither a version nor, usually, a workspace.

**Fix:** A row with `__deleted` takes its version plus 1, like any Debezium delete. A tombstone that follows a gap and another key fails the task, and the example's topic is not compacted.
An independent tester (a model) then showed a missed tombstone that was the first record of a task, so the gap now counts from the committed offset.
**Open:** A compacted move between workspaces, or a delete whose key was used again, leaves only a gap, which the sink cannot tell from a transaction's marker or a filter: `SinkTaskTest.compactedMove*`. Reading the topic's `cleanup.policy` would need a client of the sink's own, and was not built.

**Test:** `SinkTaskTest.flattenedDeleteFollowsTheVersionOfItsRow` and `tombstoneWhoseDeleteWasCompactedFailsTheTask`.

**Cost:** The replay of a compacted topic can fail although its deletes were applied.
