# One damaged page stopped the backup of a cluster

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** With one text damaged on every replica, `export --all-workspaces` ended after 140 of 1,000 intact pages, and
left out other workspaces.

**Cause:** The listing of records failed as a whole, without a cursor, and the export stopped at its first error.

**Fix:** With `skip_damaged=1`, the listing names such documents and returns the rest. `export` prints each with its workspace,
continues and exits with 1. The default is still a 500, because a program that does not know the new field would write an
incomplete backup without noticing.

**Test:** `LogCorruptionTest.textThatNoReplicaCanReadFailsAloneAndCanBeReplaced`.

**Cost:** None.
