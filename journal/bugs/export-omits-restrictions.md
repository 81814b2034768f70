# An export omitted the source version of a restriction

**Found by:** the author of the [restrictions' order](older-write-undoes-restriction.md) (a model), by reading.

**How it showed:** In an imported copy, a put with a lower source version than the `restrict` made the page public again.

**Cause:** A record had no field for the restrictions that a row remembers.

**Fix:** `field_sources` has the entry `restrictions`, which every client already copies. A restore adds them to the stored ones, also if the content is equal, and an overwriting one replaces those.
If the record is refused, `import` repeats each restriction.

**What failed:** At first `import` sent the record's readers under the restriction's version. An independent tester (a model) showed that this removed the readers of a later put, and skipped a record without a source version:
`ImportFailureTest.refusedRecordAppliesTheListOfItsRestriction`.

**Test:** `RestoreApiTest.restoreFromAnExportKeepsTheSourceVersionsOfRestrictions` and `ImportFailureTest.exportedRestrictionNarrowsAnOlderPut`.

**Cost:** Release 0.2.0 refuses the line of a page whose restriction still waits for its put. Earlier exports import as before.
