# A backup restored a deleted workspace as live

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** A workspace was deleted between two listings of an export. The file had 1,000 records and then the deletion,
which the import refused because the workspace was live. The pages stayed searchable.

**Cause:** The import did not know that it had created the workspace itself. By reading, a deletion and reopening between two
listings went unnoticed altogether, and mixed the pages of both lives.

**Fix:** An import may delete and reopen a workspace that did not exist before it. The export compares `deleted_version` between
listings, and on a change prints the deletion and starts the workspace again. Holding a workspace's lines back until its end would
need disk for all of it, and would not help existing backups.

**Test:** `TransferFaultTest.workspaceThatIsDeletedDuringTheExportIsRestoredAsDeleted` and the test after it.

**Cost:** The pages are visible during the restore, until it reaches the deletion. A second run of an interrupted restore needs
`--overwrite` for that line, as its message says.
