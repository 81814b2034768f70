# A zip entry compressed with XZ ended the import

**Found by:** an independent tester of the clients (a model), by reading.

**How it showed:** In a test, `NoClassDefFoundError` instead of a report of that file.

**Cause:** The archive library needs an optional dependency for XZ, and does not check for it.

**Fix:** Such an entry is reported, and the rest is imported.

**Test:** `ImportSourceTest.reportsEntryThatIsCompressedWithXz`.

**Cost:** None.
