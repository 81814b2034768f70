# A rebalance made the sink commit records that it never applied

**Found by:** an independent tester of the clients (a model).

**How it showed:** A task was restarted during a 429 or an outage. Updates, restrictions and deletes were lost, while every task was `RUNNING`.

**Cause:** `preCommit` returned the worker's offsets. On a revocation the worker drops a refused batch but keeps its offsets, and the next `put` that returns makes them current.

**Fix:** The task commits the first offset that it has not finished itself. [The design](../kafka-sink.md#the-redesign) has the details.

**Test:** `SinkSimulationTest.rebalanceAndCrashDuringARefusalLoseNothing`, and the random runs of that class.

**Cost:** Records that a transformation filters out are committed only with the next one that reaches the task.
