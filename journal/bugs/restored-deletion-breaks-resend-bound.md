# After a restore, a gateway's resend brought back a deleted page

**Found by** two independent testers (models), of the clients' history and of the tools, on real processes.

**How it showed,** after a backup with a workspace deletion was imported into a new cluster:

| Exported version | Effect |
|---|---|
| Above the partition's | A versioned put to any workspace of that partition lost its response. After that workspace was deleted and reopened, the gateway's resend applied again |
| Below the partition's | A gateway that had not written to the partition refused versioned puts to the reopened workspace, with 429 or 503 after 10 s |

Both need a write without `if_deleted_version`, which the two clients always send with a source version.

**Cause.** The gateway bounds a resend by the highest version in the partition's results, and the log compares that bound with its own version of the
deletion. But the results that name a deletion have its exported version.

**Fix.** Such a result also has `partition_version` if the two differ, and the bound uses that. By reading, nothing else in the gateway, the clients or `import`
takes a deletion's version for one of the partition.

**Tests.** `WriteSimulationTest.resendDoesNotApplyAgainAfterARestoredDeletion` and `gatewayThatMissedARestoredReopening*`. Both cases of the first tester's script pass.

**Cost.** One optional field in a response of the log. No stored format changes.
