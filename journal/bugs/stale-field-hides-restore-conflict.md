# A stale title hid a conflict, and the import exposed removed attributes

**Found by** an independent tester of the clients (a model), by reading. A developer (a model) showed it on real processes.

**How it showed.** A page for `ann` had an attribute in two workspaces. In the first, an unversioned patch removed it, and a versioned one gave the page to `guest`.
The second had a newer title. Importing the first into the second was refused, but `guest` then found the page there, with the removed attribute.

**Cause.** A refused restore reported its first differing field. The title made it `stale_source_version`, after which the
[import patches the readers](import-patch-exposes-replaced-text.md).

**Fix.** A conflict in any field takes precedence. Neither outcome changes a row, so old entries replay to the same state.

**Test.** `ImportFailureTest.staleTitleDoesNotHideAConflictOfTheAttributes`.

**Cost.** Such a line does not narrow the readers either. The report says that they were not applied.
