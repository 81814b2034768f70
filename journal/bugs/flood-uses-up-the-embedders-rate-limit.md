# A flood used up the rate limit of the query embedder

**Found by** an independent tester (a model), with [the flood of long queries](flood-of-long-queries.md).

**How it showed.** The embedder allowed 50 queries a second and answered the others with 429 and `Retry-After: 2`. One workspace sent 100 a second, and the searches of
other workspaces got 503, because that delay exceeds their timeout.

**Cause.** `EmbeddingQueue` is steered by latency, and such a server has no queue. The flood's queries took the tokens first.

**Fix.** After a `Retry-After`, `EmbedderRateLimit` keeps the gateway at 80% of the queries that were answered in the last second. It refuses only workspaces with more than six
queries in a second. The limit lasts 20 s, and twice as long at each repetition, up to 320 s.

**Test.** `QueryEmbedderLoadTest.floodAtARateLimited*`, in virtual time. It was not run on real processes.

**Open.** The queries that meet the first `Retry-After`, and the one after each end of the limit, still get 503. A quota for a whole minute shows no rate in one second, so it takes several such episodes.
