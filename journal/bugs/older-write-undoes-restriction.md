# An older record undid the restriction of a newer one

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** Partitions were added while the sink lagged. It restricted the pages of invalid rows from the new partitions, and then applied their older, public edits from the first one. No task failed.

**Cause:** A `restrict` stored no source version, and the sink's [fences](../kafka-sink.md#fences) exclude only the earlier writes that the task has seen.

**Fix:** The row remembers the source version and the readers of its restrictions, and narrows the readers of each older write by them. An absent page gets a tombstone for that. A fence for every refused record would
have needed no format, but leaves a restricted page without any reader while its edit waits. A restriction with `if_version` stores nothing: `import` sends that, and so does the sink for a record from before a restore, whose version the source may use again.

**What failed:** A second tester (a model) found three gaps in the first version. An older restore, which `import` sends, made the page public and removed the limit; it now gets 409. A second restriction replaced the first
one's readers. The repeat of a narrowed put got 409, because its readers differed from the row's. See `RestoreApiTest.olderRestore*` and `olderWriteKeeps*`.
Keeping only the readers that all restrictions allowed then narrowed a put between two of them too much. So the row keeps a list, which `SourceOrderTest.anyOrderOfPutsAndRestrictions*` compares with the source order.
A third tester found that the restore of a workspace dropped the field: `SourceOrderTest.restoreFromABackup*`.

Later finds: [an export](export-omits-restrictions.md), [an unversioned write](unversioned-write-drops-restriction.md) and [a public list](public-restriction-forgotten.md).

**Test:** `SinkTaskTest.olderRecordUndoesNoRestrictionOfAnInvalidOne` and `RestoreApiTest.restrictionNarrowsTheReadersOfAnOlderWrite`.

**Cost:** A field in the row from cluster version 5, so the fences stay for version 4. It holds four different restrictions. Beyond that, an older write can get too few readers, until the newest one applies. The first restriction of each refused change is now a write.
If the source's versions go back below that of an invalid record, that record's readers narrow the page until they have passed it.
