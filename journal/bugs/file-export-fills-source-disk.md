# Moving a vector replica off a nearly full disk filled that disk

- **Found by** a model that ran `compact` and `drain` on real processes with 24 MiB free on each node.
- **Symptom.** The source logged `No space left on device` for a file in `transfers.tmp`. No node halted in that run, but a write of the log at that moment would halt it.
- **Cause.** A checkpoint links most files, but writes a copy of the vector journal, and did not check the space for it.
- **Fix.** `Journal.copyLogs` reserves the space as a merge does. On real processes both sources then refused, and the replica still moved.
- **Test.** `ExtentDatabaseTest.checkpointWhoseJournalDoesNotFitWritesNoneOfIt`.
- **Cost.** Such a source sends rows instead of files.
