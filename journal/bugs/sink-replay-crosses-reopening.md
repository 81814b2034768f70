# The sink's replay brought back the pages of a deleted workspace

**Found by:** an independent tester of the clients (a model).

**How it showed:** A workspace was deleted and reopened, and the worker crashed before its next commit. The erased page was searchable again.

**Cause:** A deletion clears the source versions, and the client corrects `if_deleted_version` for what it takes to be a first attempt.

**Fix:** 412 `workspace_reopened` has `deleted_time_ms`. The sink skips a put that the source committed before that time, and restricts its page in case a backup has restored one. A 410 makes it commit at once.

**Test:** `SinkTaskTest.replayDoesNotCrossAReopening`.

**Cost:** One optional field in a write's result, which release 0.2.0 ignores and omits; without it the record applies as before. The comparison needs the two clocks to agree. The restore of a workspace counts as a deletion, so its rows must be published again, not replayed. A record from between the deletion and the reopening applies if it is read after the latter, because the reopening has no stored time.
