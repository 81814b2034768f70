# A tombstone kept a title and attributes that nothing could need

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `PATCH` at source version 3 and `DELETE` at 2, the title and attributes stayed in the log's files after `compact`, and in
every export. The manual did not list them as kept.

**Cause.** Any order of versioned writes must give the same document. A delayed put between the delete and the patch revives the page with the
patch's fields, so the tombstone retained them. It did so even if no source version lies between the two.

**Fix.** They are dropped if the patch directly follows the delete. Rows of earlier releases are read without them, and erasure rewrites those
rows. A restore does not count a dropped field as a difference, so earlier exports still import as unchanged.

With a gap, such as a patch at 5 and a delete at 2, they remain, because source versions never expire. An expiry would break the order
promise. `docs/security.md` now says so, and that a second delete removes them.

**Tests.** `SourceOrderTest.tombstoneRetainsATitleOnlyIfADelayedPutCanNeedIt` and `erasureRemovesTheUnusableTitleOfATombstoneOfFormatVersion2`.

**Cost.** None in speed or format.
