# The sink missed restores of its source database

**Found by:** an independent tester of the clients (a model), on real processes. The author of the fix (a model) found the cases of `pg_restore`.

**How it showed:** After PostgreSQL was restored from a copy, two kinds of pages stayed public with `RUNNING` tasks: that of a deleted row whose key is not `document.field`, and that of a row which the restore had made private again.
So did every page after `pg_restore --clean`, after the slot was created again, and for 30 minutes after PostgreSQL had invalidated it.

**Cause:** With such a key, a stale delete equals that of a former row whose successor another partition has delivered first. A reverted row has no record at all. `ResumeFromSlot` had also disabled Debezium's comparison
of its offset with the slot, and Debezium retries a broken stream without a limit.

**Fix:** The source task fails, because only its offset is outside the database and describes it. These signals were compared by reading Debezium 3.7:

| Signal | Result |
|---|---|
| A version, `source.lsn` or `txId` falls | Concurrent transactions give that too |
| `source.sequence` falls, or `offset.mismatch.strategy` | They see nothing once the restored log has passed the former position |
| Snapshot markers | The example takes no snapshot, and one would name no deleted row |
| A counter in a heartbeat table | The sink would need a second topic and a state for it, and would miss the changes since the last heartbeat |
| **The last published transaction is missing** | Exact at any position of the log |

`ResumeFromSlot` keeps the slot before the last published transaction, and stores that one's ID and commit time in the offset. Each new stream must repeat it before any later commit. The example's heartbeat writes a
logical message, so an idle table has such a commit too. The message has the table's OID, which a restore of the table alone changes. The task fails again at each start, until its offsets are deleted.
A statement on each connection refuses a lost slot, and a table whose OID differs from the publication's comment. `errors.max.retries` alone was tried for the stream that `pg_restore --clean` has broken,
but each repeated change resets its count. In the sink, a stale delete in a topic's only partition restricts the page and fails the task.

**What failed:** An independent tester (a model) paused a worker, which then stored its outdated offset over its successor's, so that the next task reported a restore. `7dfefb57` accepted such a gap
if the stream had a message from before the task's start, and the slot had passed the stored position. Another tester (a model) showed that a recreated slot then left pages public with `RUNNING` tasks, after an early restart.
A leak is worse than a needless repair, so that rule was removed: `ResumeFromSlotTest.recreatedSlot*`. In both cases of that tester's script, the source task now fails. The false failure is open, and `outdatedOffset*` is expected to fail. A message that proves its writer's history might end both, and was not built.

**Open:** A killed worker forgets what it has published since its last flush, which the example now does every 5 s instead of 60. A restore that undoes only that passes: `ResumeFromSlotTest.killedWorker*`.
A transformation has no other storage. By reading, `exactly.once.source.support` closes the gap, but a standalone worker lacks it. A source without this transformation gets only the sink's check of versions, so `SinkTaskTest.restoredDatabase*` are expected to fail.

**Test:** `ResumeFromSlotTest`, `PostgresPipelineTest.pagesEqualTheRowsAfterAWaitingInsertAHugeRowAndARestore` and `SinkTaskTest.backwardDeleteWithAnotherKeyFailsTheTaskOfTheOnlyPartition`.

**Cost:** A transaction and a record in the topic `notes.message` every 10 s, and PostgreSQL 14. Each start repeats one more transaction. A restore that undoes no change of a row fails the task too,
as does an eleventh lost connection without a change of a row in between. The transformation depends on the offset keys that Debezium carries for its transaction metadata.
