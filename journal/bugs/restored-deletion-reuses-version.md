# A restored deletion could get the version of an older one

**Found by:** a developer (a model), by reading.

**How it showed:** A workspace was deleted twice, exported and restored. The restored deletion got the next version of the new
cluster. If the first deletion had had that number, a late write with it as `if_deleted_version` brought a deleted page back.

**Cause:** Clients identify a deletion by its version, and a restore renumbered it.

**Fix:** A restored deletion keeps its exported version towards clients. The row stores it beside the partition's own, which still
hides the older documents. Moving the partition's counter forward would have been less code. It would also count as store lag for
other tenants, and exceed the 2^36 versions that a forced recovery skips.

A later ordinary deletion has a version of the new cluster, which is never the restored one. It can equal that of a still older
deletion in the first cluster, as any `If-Match` from before a restore can. Such a write would have to outlast a deletion, the restore,
and another deletion and reopening.

**Test:** `TransferFaultTest.restoredDeletionHasNoVersionThatAnOlderDeletionCouldHave` and
`restoredWorkspaceAcceptsOnlyWritesFromAfterItsLastDeletion`.

**Cost:** The line of a deleted workspace has two more fields, which earlier releases cannot import. A restored `deleted_version` is
no valid `min_version`.
