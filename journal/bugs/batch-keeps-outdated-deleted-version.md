# A batch dropped a put that had got 429 in a reopened workspace

**Found by** a model, by reading. A developer (a model) showed it on real processes, with the TypeScript client.

**How it showed.** A new client sent a put and a patch of one page to a reopened workspace with a full backlog. They got 429 and 412. The backlog drained,
and their resends got 412 and 200. The put ended with `workspace_reopened`, although nothing was reopened during the call.

**Cause.** Only the operation that got 412 learned the workspace's `deleted_version`. The put is not resent once the later patch is acknowledged.

**Fix.** Both clients correct every pending operation of that workspace, except those with an unknown outcome.

**Tests.** `WorthwiseClientTest.batchFollowsAReopeningWithEveryRefusedOperationOfItsWorkspace`, and its counterpart in `client.test.ts`.

**Cost.** None.
