# One tenant's slow requests kept the others out

**Found by** an independent tester of limits (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Paused batch uploads of one key made a gateway refuse every request, even that key's revocation | A batch has no workspace before it is parsed. Large ones all shared one tenant, and each small one was a tenant of its own, which may use the reserve | Until it is parsed, a batch is charged to its key, or to the key's only workspace |
| Unread responses and paused puts of one workspace made others' larger requests get 429 | Each kind of request of a workspace had a full share, so two kinds took everything but the reserve | The kinds share one limit. A small one is exempt, so the workspace's own deletes still pass |
| 16 searches with 2,001 conditions made a third of other workspaces' searches get 503 | A filter took conditions times attributes comparisons for each document, and one workspace could hold every scan thread | `DocumentMatcher` reads each attribute once. Light workspaces have reserved threads, for whatever else is slow |

An independent tester of the gateway (a model) then found one regression and two further forms:

| Symptom | Cause | Fix |
|---|---|---|
| With the shared limit, slow uploads refused a fifth of the same workspace's patches | The exemption was 1/128 of the pool | It is 1/16, and the shared limit is lower to pay for that |
| Unread responses of `/openapi.json` refused every request | They were charged to the same pool, without a tenant or a limit | They use the pool of request heads, and the connection is closed if that is full |
| Paused uploads in 200 workspaces refused the revocation of their key | 200 small tenants can fill the reserve | An administrative request always gets 16 KiB. Other workspaces still get 429, as under any load from that many |

**Cost.** A workspace that both reads and writes heavily gets about two thirds of a gateway's request memory instead of seven eighths. The batches
of a key for several workspaces still share one limit while they arrive.

**Tests.** `SlowTenantSimulationTest`, `DocumentMatcherTest` and `ReadQueueTest.onlyReadOfLightWorkspaceRunsWhileAllThreadsAreBusy`.
