# An import did not report a reopening that its target had missed

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** A reopened workspace was copied, deleted and reopened again, and copied again. The copy kept the deleted pages,
with exit code 0.

**Cause:** Any earlier deletion in the target satisfied the `reopened` line.

**Fix:** The line has the `deleted_version`. If the target has another, and ends with more documents than the input, the line is
refused with the remedy. The import does not delete them: versions of two clusters have no order, so they may as well have been
written after the backup. If the two clusters have the same version by coincidence, nothing is reported.

**Test:** `TransferFaultTest.reopeningThatACopyMissedIsReported`.

`overwrite-keeps-pages-of-missed-deletion.md` later replaced this comparison, and its cost.

**Cost:** An old backup that is imported again into a restored cluster with newer pages in such a workspace exits with 1.
