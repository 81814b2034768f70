# A put overtook an earlier delete while the gateway looked for a leader

**Found by** `TextDeltaSimulationTest.editThatFollowsAnUnappliedDeletionIsResentAsAPage`, after the [priority for revocations](revocations-refused-in-an-overload.md) was added.

**How it showed.** A delete and a later put of one page waited at a gateway, and the put got the lower version. They were concurrent, so no guarantee was broken, but such writes used to keep their order.

**Cause.** While the queue was held, every delete went into a separate request.

**Fix.** It does so only if the queue has more than one request's bytes.

**Test.** That one, unchanged.
