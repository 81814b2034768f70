# The list of workspaces showed a partial restore as live

**Found by** an independent tester of the backup (a model).

**How it showed.** While a workspace was being restored and refused every other request, `GET /v1/workspaces` listed it as `live`, with the counts so far.

**Cause.** The listing reads a range of workspaces, and only reads of one key checked the restore's fence.

**Fix.** Such a workspace has the state `restoring`. Omitting it would let `export --all-workspaces` miss it silently, and a 503 would stop the listing
of all workspaces for as long as a failed restore is left. A key that is limited to workspaces reads them one by one, and gets that 503 as before.

**Test.** `BackupSimulationTest.refusesRequestsToAWorkspaceWhoseRestoreWasInterrupted`.

**Cost.** A new value of `state`, and a new field of the log's response from cluster version 5.
