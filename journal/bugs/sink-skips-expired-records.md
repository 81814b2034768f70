# The sink skipped the records that retention had removed

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** The sink was stopped for longer than the topic's retention. It then caught up with `RUNNING` tasks and no warning, and a restricted and a deleted row stayed public.

**Cause:** The worker's consumer continues at the first retained record, and the task took any first offset for its start.

**Fix:** At each assignment, and at a gap before a batch, the task compares its unread offset with the partition's start, and fails if that has passed it. Connect has no API for either, so `WorkerConsumer` reads the
worker's consumer from the task's context by reflection. `auto.offset.reset=none` was rejected by reading: the worker asks for a new partition's position before the task can set one.

**Test:** `SinkSimulationTest.expiryOfUnreadRecordsFailsTheTask`.

**Cost:** Two requests to the broker for each assignment. A worker without that field fails the task. So does a partition whose expired records were only transaction markers or filtered ones.
A partition that has never had a committed offset is checked only while its task runs.
