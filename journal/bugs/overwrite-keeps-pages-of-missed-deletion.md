# `import --overwrite` kept the pages of a copy that had missed a deletion

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** A workspace was copied, then deleted and reopened, and copied again with `--overwrite`. The copy kept the deleted
pages. A first fix only reported that, with a read that a key with the scope `write` alone could not make.

**Cause:** Nothing ordered the deletions of two clusters, so the import could not tell an outdated copy from a workspace that had moved on.

**Fix:** A deletion stores the gateway's wall clock time, raised above that of the workspace's previous deletion, and a backup carries
it. Along one workspace's copies the order therefore does not depend on the clocks. `PUT` of a workspace compares the times in the log,
and with `overwrite=1` deletes and reopens in one entry, so a resend or an interrupted import does no harm. A workspace without an
earlier deletion is emptied only if an import filled it. The import makes no read any more.

The stored log time looked like the obvious value, but it starts at 0 in each cluster. A count of deletions fails once the copy is
deleted by hand.

**Test:** In `TransferFaultTest`: `overwriteAppliesAReopeningThatACopyMissed`, `overwriteAppliesAFirstReopeningOnlyOnce`,
`reopeningThatPrecedesTheLatestDeletionEmptiesNothing`, `reopenedLineDeletesNoDocumentOfTheSameImport` and `linesOfWorkspacesNeedNoReadScope`.

**Cost:** Four fields in a workspace's row and four in log entries, within formats that were already raised. A row of over 56 bytes is
read from the database instead of the version map, which a very large restored and reopened workspace can now reach. Each line of a
workspace costs a log entry. With `--overwrite`, the parts of a divided backup must be imported in order. A copy that an earlier
release made is reported and not emptied.
