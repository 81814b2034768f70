# Under lasting overload, some puts got no response until it ended

**Found by** a developer (a model), who offered one workspace 20,000 edits a second on three real nodes.

**Symptom.** Puts were answered after up to 40 s, which was the length of the overload, although `gateway.write_timeout` is 10 s. A client gives
up earlier, and then has an unknown outcome instead of a retryable refusal.

**Cause.** It came with [the fix that holds puts for a lagging store](writes-refused-instead-of-waiting.md). `DeferredPuts` put each refused write first, and
each round takes an eighth from the front. So the oldest were never sent again, and only the answer to an attempt can expire a put.

**Fix.** A refused put goes last in its workspace's queue.

**Cost.** None that we measured. Concurrent puts never had an order.

**Test.** `OverloadSimulationTest.lastingOverloadHoldsNoPutBeyondTheWriteTimeout`.
