# One tenant's slow requests kept the others out

**Found by** an independent tester of limits (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Paused batch uploads of one key made a gateway refuse every request, even that key's revocation | A batch has no workspace before it is parsed. Large ones all shared one tenant, and each small one was a tenant of its own, which may use the reserve | Until it is parsed, a batch is charged to its key, or to the key's only workspace |
| Unread responses and paused puts of one workspace made others' larger requests get 429 | Each kind of request of a workspace had a full share, so two kinds took everything but the reserve | The kinds share one limit. A small one is exempt, so the workspace's own deletes still pass |
| 16 searches with 2,001 conditions made a third of other workspaces' searches get 503 | A filter took conditions times attributes comparisons for each document, and one workspace could hold every scan thread | `DocumentMatcher` reads each attribute once. Light workspaces have reserved threads, for whatever else is slow |

**Cost.** A workspace that both reads and writes heavily gets three quarters of a gateway's request memory instead of seven eighths. The batches
of a key for several workspaces still share one limit while they arrive.

**Tests.** `SlowTenantSimulationTest`, `DocumentMatcherTest` and `ReadQueueTest.onlyReadOfLightWorkspaceRunsWhileAllThreadsAreBusy`.
