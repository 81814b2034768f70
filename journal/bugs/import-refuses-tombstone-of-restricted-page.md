# `import` refuses a newer tombstone for a restricted page

**Found by** an independent tester of the last fixes (a model), on real processes. **This is not fixed.**

**How it shows.** The source has only the delete of a page, at source version 28. The target has that page at 18, with readers. The import leaves the page, reports that the record's source version is lower, and exits with 1.

**Cause.** The tombstone's default readers have no source version, so they count as older than the stored ones, and a restore applies whole or not at all.

**Remedy.** Such a tombstone could keep the stored readers, as a delete does. That changes how log entries apply, and was not tried. `DELETE` with the record's source version removes the page.

**Test.** `RestrictionOrderTest.importedTombstone*` is expected to fail.
