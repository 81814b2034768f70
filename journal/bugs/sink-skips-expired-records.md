# The sink skipped the records that retention had removed

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** The sink was stopped for longer than the topic's retention. It then caught up with `RUNNING` tasks and no warning, and a restricted and a deleted row stayed public.

**Cause:** The worker's consumer continues at the first retained record, and the task took any first offset for its start.

**Fix:** At each assignment, at a gap before a batch and every 10 s, the task compares its unread offset with the partition's start, and fails if that has passed it. Connect has no API for either, so `WorkerConsumer` reads the
worker's consumer from the task's context by reflection. `auto.offset.reset=none` was rejected by reading: the worker asks for a new partition's position before the task can set one.

**What failed:** A second tester (a model) found four gaps in the first version. By default the broker removes a stopped connector's offsets as early as the records, so an absent offset now counts as 0. A paused
connector noticed nothing until the next record, hence the timer. An expired transaction marker failed the task, so the check follows the consumer's position. So did an expired refused move, so the offset's
metadata says up to where all pages are restricted.

**Test:** `SinkSimulationTest.expiry*` and `RetentionCheckTest`.

**Cost:** Two requests to the broker for each assignment. A worker without that field fails the task. A new connector on a topic with expired records needs an explicit offset.
