# A gateway on a slow link refuses writes after one has timed out

**Open. Found by** an independent tester of the gateway (a model), on real processes with a proxy between a gateway and a log node.

**How it showed.** After a cut of 15 s, responses were delayed by 2.3 s. Every put got 503 for as long as that lasted, while `/readyz` answered 200.
With a delay of 1.7 s, or without the cut, the puts got 200. No refused put was applied.

**Cause,** by reading. `PartitionWriteQueue` holds a stalled partition's writes until a probe of its leader succeeds, and each attempt of that probe times out after 2 s.

**Not fixed,** for lack of time. A longer attempt would also wait longer for a paused leader, which needs the fault tests.

**Test.** `SlowLinkSimulationTest.slowLogNodesGetWritesAfterAWriteHasTimedOut` is expected to fail. It passes with a delay of 1.7 s.
