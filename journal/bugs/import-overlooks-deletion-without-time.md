# An import overlooked a missed deletion by an earlier release

**Found by:** an independent tester of the log (a model).

**How it showed:** The copy kept deleted pages, with exit code 0.

**Cause:** Two deletions without times counted as the same.

**Fix:** If their versions differ, the line is reported. Nothing is emptied, because their order is unknown.

**Test:** `TransferFaultTest.differentDeletionsWithoutTimesAreReported`.

**Cost:** Such an import exits with 1 even if the copy is current.
