# A second import restored pages that its backup cancels

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** A workspace was deleted and reopened during an export. A second import of that file made 1,000 deleted pages
searchable, and with `--overwrite` it deleted the pages created since the backup.

**Cause:** The export cancels printed records with a deletion line. The import replayed all of it, which is right only in a
workspace that it has just created.

**Fix:** A first pass over the file finds the cancelled lines, and the import skips them. A pipe has no first pass, so the line is
now marked, and deletes only a workspace that this import created; otherwise it is reported. Spooling each workspace in `export`
would cover pipes too, but every backup would then need temporary disk for its largest workspaces.

**Test:** `TransferFaultTest.repeatedImportSkipsTheLinesThatTheBackupCancels` and
`cancellingLineFromAPipeWithoutTemporarySpaceIsReportedAndDeletesNoLaterPage`. Pipes were fixed later
(`import-from-pipe-writes-deleted-pages.md`).

**Cost:** A JSON Lines file is read twice. The time was not measured.
