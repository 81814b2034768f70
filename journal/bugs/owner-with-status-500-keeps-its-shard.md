# An owner whose embedder answered 500 kept its shard

**Found by** an independent tester of the stores (a model), on real processes.

**Symptom.** Every embedder call of one node got 500, or 503 with `Retry-After`. 9 of 30 workspaces had no hit after 100 s.

**Cause.** Neither response reached `EmbedderHealth`, so the node never yielded to the other replica.

**Fix.** A probe's input failure counts against the server. So do 30 s of `Retry-After` responses without a success, except 429, whose limit the nodes
are likely to share.

**Test.** `DegradedEmbedderTest.followerEmbedsWhileEveryCallOfTheOwnerFails`.

**Cost.** After such a failed probe, the node sends only probes until one succeeds.
