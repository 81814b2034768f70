# A gateway on a slow link refused writes after one had timed out

**Found by** an independent tester of the gateway (a model), on real processes with a proxy between a gateway and a log node.

**How it showed.** After a cut of 15 s, responses were delayed by 2.3 s. Every put got 503 for as long as that lasted, while `/readyz` answered 200.
With a delay of 1.7 s, or without the cut, the puts got 200. No refused put was applied.

**Cause.** `PartitionWriteQueue` holds a stalled partition's writes until a probe of its leader succeeds, and each attempt of that probe times out after 2 s.

**Fix.** After each failed probe, the queue sends the same linearizable read to every member, with `gateway.write_timeout`. The leader's answer releases the writes.
We rejected a longer attempt of the probe itself, by reading: one lost message would hold the writes for 10 s, and delay the refusal of expired ones.

One run each on real processes, with four puts in a row:

| Fault | Before | After |
|---|---|---|
| The cut, then a delay of 2.3 s | All 503 | All 200: the first after 7.7 s, the others after 2.4 s |
| The cut, then a delay of 4 s | All 503 | All 200: the first after 11.1 s, the others after 4.0 s |
| The leader is paused | 504 after 1.6 s, then 200 | 504 after 1.8 s, then 200 |

**Cost.** One more small request to each member every 3 s, while writes wait for a partition without a responsive leader.

**Test.** `SlowLinkSimulationTest.slowLogNodesGetWritesAfterAWriteHasTimedOut`.
