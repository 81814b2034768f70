# A discarded journal failed the backup, and an unused one delayed `compact`

**Found by** the runs on nine machines, and an independent tester of the stores (a model).

**How it showed.** Under load, the backup was `failing` for 10 to 20 s with "its records were discarded". `compact` once took 41 s instead of 5 s.

**Cause.** A [journal](../backup-journals.md) stops at a change of leader, an erasure or a limit, also while an export reads it. That failed the increment, or a whole base if it was in its catch-up.
An erasure waited 30 s for the export of every journal, also at a replica that was no longer a source. That this was the cause of the 41 s is inferred.

**Fix.** After a failed read, an increment starts again at once and reads the replica, and a base ends without the rest of its catch-up. An erasure waits only for a journal that an export has used in the last 30 s.

**Test.** `ChainExportTest.incrementWhoseJournalIsDiscarded*`, `ChainExportTest.baseOutlasts*` and `BackupJournalTest.erasureDoesNotWait*`. It was not measured on nine machines again.

**Cost.** The objects of the first attempt stay until retention deletes them.
