# A gateway without a controller refused writes to slow log nodes

**Found by** an independent tester of the gateway (a model), by reading. We reproduced it with a proxy that delayed a node's responses to a gateway.

**Symptom.** With a delay of 2.2 s, three of three puts and `/readyz` got 503. With 1.5 s they got 200.

**Cause.** [The detection of an isolated gateway](isolated-gateway-stays-ready.md) discarded an answer to a ping after 2 s, although a write may take 10 s.

**Fix.** An answer within 10 s ends the silence. A member is silent again once a ping takes 2 s longer than its last answered one. The same run then got only 200.

**Cost.** If a slow link fails altogether, the detection takes longer by that link's latency.

**The same mistake** was in the [probe of a stalled partition's leader](slow-link-refuses-writes-after-a-timeout.md).

**Test.** `SlowLinkSimulationTest`.
