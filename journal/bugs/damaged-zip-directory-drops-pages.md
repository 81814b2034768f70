# A damaged zip directory made `import` drop pages silently

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** After one flipped bit, 100 of 500 pages were imported, with exit code 0.

**Cause:** Commons Compress ends its list at the first header without a signature.

**Fix:** The import compares the number of entries with the end record, and reports a difference. The readable entries are imported.

**Test:** `ImportFailureTest.reportsADamagedCentralDirectory`.

**Cost:** An intact archive with a wrong count now exits with 1.
