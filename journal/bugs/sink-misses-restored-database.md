# The sink misses some restores of its source database

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** After PostgreSQL was restored from a copy, two kinds of pages stayed public with `RUNNING` tasks: that of a deleted row whose key is not `document.field`, and that of a row which the restore had made private again.

**Cause:** With such a key, a stale delete equals that of a former row whose successor another partition has delivered first, so it was ignored. A reverted row has no record at all.

**Fix:** A topic with one partition has no other, so its stale delete now restricts the page and fails the task. **Both cases are otherwise open**, and the guide asks for its repair after every restore.
A falling version or LSN with a rising commit time was considered as a signal. Concurrent transactions give that for versions, the LSN shows it only until the restored log has caught up, and a task that fails for it could not tell when the repair is done.

**Test:** `SinkTaskTest.backwardDeleteWithAnotherKeyFailsTheTaskOfTheOnlyPartition`. The two `restoredDatabase*` are expected to fail.

**Cost:** None.
