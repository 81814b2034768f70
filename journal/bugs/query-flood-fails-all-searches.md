# One workspace's queries failed the searches of all

**Found by** an independent tester of overload (a model).

**How it showed.** The query embedder served 200 inputs a second, and one workspace sent 400 searches. All 600 searches of other workspaces in the last 30 s got 503, and so did others for 21 s after the flood.

**Cause.** A gateway kept up to 64 calls of 32 queries at the embedder, in arrival order. That was more than it could answer within a search's timeout, so it worked only on expired queries. The throttles saw only the time after the embedding.

**Fix.** `EmbeddingQueue` limits the running queries to those that the embedder answered in the last 700 ms, plus twice its lowest latency. The others wait at the gateway, where workspaces take turns, and a workspace's first two never wait. A workspace whose queue is 350 ms old gets 429 at once. A query that is being retried keeps its slot, so a server that answers 429 slows the same workspace.

| Limit | Result |
|---|---|
| A fixed count | Not built. None suits both 200 inputs a second and a remote server with 300 ms of latency |
| The answers of 250 ms | The others' p50 was 444 ms in the flood. But when the latency rose from 1 to 300 ms without any overload, the limit fell to its minimum, and a workspace with 200 searches a second had 39% refused in the simulator |
| The answers of 500 ms | That workspace still had searches refused |
| The answers of 700 ms (chosen) | It has none refused. In the flood, all 600 searches of the others succeeded, with a p50 of 1.1 s and a p99 of 1.8 s, in one run on three cores of a heavily loaded machine |
| Measuring the base latency again | Not built. Each gateway would take the queue of the others for base latency, and all would rise to the upper bound |

**Test.** `QueryFloodSimulationTest`.

**Cost.** During a flood, every search waits at least 700 ms for its embedding, so one with a shorter `timeout_ms` still fails. If the latency exceeds the target without an overload, a gateway runs only 16 queries beyond each workspace's two, and a busy workspace gets 429. Hundreds of workspaces that overload the embedder together are not limited. Later fixes: [bursts](query-burst-refused-without-saturation.md) and [long queries](flood-of-long-queries.md).
