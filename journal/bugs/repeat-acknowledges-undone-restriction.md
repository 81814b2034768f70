# The repeat of an undone restriction got 200

**Found by** an independent tester of the log (a model).

**How it showed.** After `PUT` 1 with the reader `alice`, `PATCH` 2 of the title and an unversioned patch with the readers `*`, the repeat of `PUT` 1 got 200,
and the page stayed public.

**Cause.** The unversioned patch took the highest source version of any field, 2, so it looked like a versioned write that follows the put.

**Fix.** The row records that an unversioned write set its readers. The repeat then gets 409 if they differ from its own.

**Test.** `SourceOrderTest.repeatOfAnUndoneRestrictionIsStaleBelowAnotherFieldsSourceVersion`.

**Cost.** Three bytes in such a row. A row that an earlier release wrote lacks the flag, and still gives 200, with the first attempt's version and no change
(`repeatOfARestrictionThatWasUndoneBeforeTheUpgradeIsStale`, expected to fail). Such a row has the same sources as one whose `PATCH` 2 set the readers too, where 200 is right.
Only the patch's digest differs, which cannot be recomputed once a field has changed again.
