# A restored cluster accepted a write from before a workspace's deletion

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** A workspace was deleted, reopened, exported and imported. A resent put with `if_deleted_version=0` got 412 from
the first cluster and 200 from the second, where the deleted page was a hit.

**Cause:** An export said only whether a workspace was deleted at that moment.

**Fix:** The listings report `deleted_version` for a reopened workspace, and the export starts it with a line that has
`"reopened": true`. The import deletes and reopens it before its documents. That deletion has `if_unchanged_since=0`, so a late
copy of the request cannot empty the restored workspace. A workspace that is already live and was never deleted is reported and
left alone.

A write that named the older of two deletions could still match: see `restored-deletion-reuses-version.md`.

**Test:** `TransferFaultTest.restoredWorkspaceRemembersItsDeletion` and `reopenedLineNeverEmptiesALiveWorkspace`.

**Cost:** One more line for each reopened workspace, which earlier releases cannot import. Their exports import, but lack this
fact.
