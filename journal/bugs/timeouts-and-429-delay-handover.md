# An owner that got only 429 kept its shards, and one that got no response kept them too long

**Found by** the author of an earlier fix (429, by reading) and an independent tester of request histories (timeouts), both models.

**Symptom.** With 429 for one of three nodes, 9 of 30 workspaces had no hit after 100 s. With timeouts, the handover took several times the documented 35 s.

**Cause.** A rate limit was assumed to apply to all nodes. With timeouts, the 30 s began only when the first probe had timed out, after two calls had.

**Fix.** 429 counts like other throttling: after 30 s without any success, a failed probe hands over. After a timeout without any success meanwhile, only probes
are sent, and 5 s without a response hand over. On real processes that took 39 s.

**Test.** `DegradedEmbedderTest.followerEmbedsWhileEveryCallOfTheOwnerFails`.

**Cost.** Under a shared limit that admits nothing for 30 s, the other replica tries too.
