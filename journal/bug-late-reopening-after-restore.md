# A late reopening can undo a later deletion of a restored workspace

**Open. Found by** an independent tester of the tools (a model), on real processes, from a lead.

**How it showed.** After a restored deletion, two further ones got `deleted_version` 39 and 40, and each was reopened. A third had the partition's version 39.
A repeat of the first reopening, with `If-Match: "39"`, then got 200. The workspace is empty, but accepts writes again.

**Cause.** [`If-Match` accepts both versions of a deletion](bug-deletion-after-restore-reuses-version.md), and a deletion skips only the latest `deleted_version`. The two must be exactly equal.

| Rejected by reading | Why |
|---|---|
| Accept only `deleted_version` | The `version` that `DELETE W` returns would no longer reopen the workspace, as the API promises |
| Skip every earlier `deleted_version` | The row has only the latest. Storing their range would work, but changes the row and the versions that a replay assigns |

**Test.** `WriteSimulationTest.lateReopeningKeeps*` is expected to fail.
