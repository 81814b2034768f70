# `import --overwrite` deleted pages that were newer than the backup

**Found by:** an independent tester of the log (a model).

**How it showed:** After an import of one workspace and client writes, the full backup emptied the workspace.

**Cause:** The flag `imported` outlasted client writes.

**Fix:** A client write clears it.

**Test:** `TransferFaultTest.reopenedLineKeepsThePages*`.

**Cost:** The operator must delete such a copy if it really is outdated.
