# A `restrict` skipped a deleted page

**Found by:** an independent tester of the clients (a model), by reading.

**How it showed:** A public page was deleted, a put with `readers` was refused, and its `restrict` got 200. A later put without `readers` was public.

**Cause:** A tombstone keeps its readers for such a put, but only those of a live page were narrowed.

**Fix:** A restriction narrows a tombstone's readers too.

**Test:** `RestoreApiTest.restrictionNarrowsTheReadersThatATombstoneKeeps`.

**Cost:** None. The leader decides, and the entry has the outcome.
