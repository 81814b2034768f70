# A deletion after a restore can get the version of an older one

**Found by** a developer (a model), by reading, as a limit of [an earlier fix](restored-deletion-reuses-version.md). Another reproduced it.

**How it showed.** On real processes, a workspace was restored with a deletion at version 1,001. A put with `if_deleted_version=11` got 412.
We wrote until the workspace had version 10, and deleted and reopened it. The same put then got 200. So a write applies again if it is still being
resent after a deletion, a restore, and another deletion and reopening, and if the two versions are exactly equal. The clients stop resending after 30 s.

**Cause.** A backup has only the latest deletion, and an ordinary deletion has a version of its own cluster.

| Rejected by reading | Why |
|---|---|
| Advance the partition's versions past the restored one | The gap counts as store lag for other tenants, and can exceed the 2^36 versions that a forced recovery skips |
| Give every later deletion a version above the restored one | An ordinary deletion would return a version that is no valid `min_version`, and above that of its reopening |
| Export all deletions | No cluster has stored the earlier ones |

**Fix.** The second option, without changing the response. A deletion whose version is not above the workspace's `deleted_version` gets that value plus 1 as its
`deleted_version`. The request still returns the cluster's version, which is valid in `min_version`, and `If-Match` of the reopening accepts both. On real processes, a deletion
at version 6 then had `deleted_version` 1,002, and the put with 6 got 412. Neither earlier release restores deletions, so their entries replay as before.

**Limit.** An `If-Match` from the exported cluster can still equal a version of the new one, and so can the version of a deletion that followed the backup.

**Tests.** `TransferFaultTest.deletionAfterARestore*`.

**Cost.** The `version` of such a deletion gets 412 as an `if_deleted_version`. The error has the right value, which both clients use. The row has one more field.
