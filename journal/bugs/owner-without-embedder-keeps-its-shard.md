# An owner that could not use the embedder kept its shard

**Found by** an independent tester of the connectors (a model), on real processes. The manual stated it as a limit.

**Symptom.** With a wrong key or no route on one vector node, its shards got no vector, although their other replicas could embed.

**Cause.** A follower substitutes only for an owner that is silent, and this one kept answering that it embeds.

**Fix.** After 30 s of failed probes, the replicas of a node act as followers. A peer then substitutes by the existing rule, and they pull from it. The first
successful probe makes the owner take over by the existing protocol, so nothing is embedded twice. A node that gets 400 or 500 for every text, or is only
throttled, does not step down, since those answers come from the server that all nodes share.

**Test.** `DegradedEmbedderTest.followerEmbedsWhileEveryCallOfTheOwnerFails`.

**Cost.** In an outage for all nodes, each follower also tries for 30 s, which counts in `worthwise_vector_owner_timeouts`.
