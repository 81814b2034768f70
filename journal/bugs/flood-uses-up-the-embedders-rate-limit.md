# A flood used up the rate limit of the query embedder

**Found by** an independent tester (a model), with [the flood of long queries](flood-of-long-queries.md).

**How it showed.** The embedder allowed 50 queries a second and answered the others with 429 and `Retry-After: 2`. One workspace sent 100 a second, and the searches of
other workspaces got 503, because that delay exceeds their timeout.

**Cause.** `EmbeddingQueue` is steered by latency, and such a server has no queue. The flood's queries took the tokens first.

**Fix.** After a `Retry-After`, `EmbedderRateLimit` keeps the gateway at 80% of the queries that were answered in the last second. It refuses only workspaces with more than six
queries in a second. The limit lasts 20 s, and twice as long at each repetition, up to 320 s.

**The first refusals.** The queries that met the first `Retry-After`, and the one after each end of the limit, still waited for their timeout and got 503. But that delay assumes
that the load continues. While the limit is active, such a query is now admitted again, without counting against its workspace, after half of its remaining time, and at most twice. One of the flood gets 429.

**Test.** `QueryEmbedderLoadTest.floodAtARateLimited*` allows no failure of another workspace in 70 s. On a real node, 4 of 260 searches of another workspace failed before, and none in two runs afterwards. That server counts inputs, so the [check of each request](unchecked-vectors-of-another-model.md) halved the flood's successes.

**Cost.** Up to two calls for a query before the time that the server has asked for.

**Open.** A quota for a whole minute gives no sign until it is used up, so no gateway can save a share of it (`floodAtAQuota*`, expected to fail). A workspace's `searches_per_second` prevents that.
At a server with a window of 100 ms, the first second understates the rate, and the flood gets 4.5 queries a second instead of 30.
