# The erasure of a mistyped workspace ID reported success

**Found by:** an independent tester (a model).

**How it showed:** `compact --workspace` and `verify --workspace` exited with 0 for an ID that was never written.

**Cause:** The ID was only hashed into a key range, which was empty.

**Fix:** The gateway first reads the workspace from the log, and answers 404 if it was never written. That alone would not do:
`delete --entire-workspace` with the same mistyped ID creates a deleted workspace, which then compacts. So that command refuses too.
The API's `DELETE` still succeeds, because a deletion can overtake the first write, and a restore needs it.

**Test:** `UnknownWorkspaceTest`.

**Cost:** An operation on one workspace gets 503 while its partition has no leader. With a key that cannot read, or if the read
fails, `delete --entire-workspace` deletes without the check.
