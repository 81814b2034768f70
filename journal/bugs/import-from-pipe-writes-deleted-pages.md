# An import from a pipe wrote pages that its backup cancels

**Found by:** the developer (a model) who fixed the same bug for files.

**How it showed:** A backup had caught a workspace's deletion and reopening. `import -` into a cluster that had the workspace wrote
the deleted pages, and exited with 1.

**Cause:** The line that cancels the pages follows them, and a pipe was read once.

**Fix:** The import copies a pipe to an unlinked temporary file, and reads that twice. Undoing the writes would not do, because they
can have replaced newer pages. The copy stops at half of the free space, so that a pipe of any size still imports and nodes on the
same disk keep running. A cancelling line beyond the copy is still only reported.

**Test:** `TransferFaultTest.repeatedImportFromAPipeSkipsTheLinesThatTheBackupCancels` and `PipeSpoolTest`.

**Cost:** Temporary disk space of the input's size. Nothing is written until the pipe ends, so `export | import -` takes the sum of
both times, and `import -` cannot follow a growing file.
