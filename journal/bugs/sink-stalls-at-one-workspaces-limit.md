# One workspace's limit stopped the sink for all

**Found by:** an independent tester of the clients (a model).

**How it showed:** At `writes_per_second=20`, 400 rows never finished. At `max_chunks`, no later delete of any workspace applied, not even those that would have freed the quota.

**Cause:** One refused put made the worker pause all partitions and deliver the whole batch again. The repeats of its acknowledged puts used up the rate.

**Fix:** A refused change is restricted and waits in its workspace's queue, while the task reads on. [The design](../kafka-sink.md#the-redesign) has the bounds.

**Test:** `SinkSimulationTest.limitOfOneWorkspaceDelaysNoOtherAndNoDelete` and `taskWithoutMemory*`.

**Cost:** Up to three eighths of the worker's heap for a connector. A waiting change holds back its partition's committed offset, so a restart or rebalance [replayed from there](sink-replays-behind-a-refused-put.md).
