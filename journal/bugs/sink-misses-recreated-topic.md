# The sink only warned when its topic was created again

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** The topic was deleted with a restriction and a delete unread. Both pages stayed public with `RUNNING` tasks.

**Cause:** The task continued when its offset went backwards.

**Fix:** It fails, also without a new record if a partition ends before its read offset. Its last commit marks the partition, so each restart fails until an operator sets the offset.

**Open:** The broker deletes the offsets with the topic, so a sink that is stopped meanwhile starts like a new one: `SinkSimulationTest.stoppedSink*`. The topic's ID would differ, but the sink has no other place to store it.
By reading, so does a task that loses the partition in a rebalance, or finds the new topic longer than the former one, before its next check. It checks every 10 s.

**Test:** `SinkSimulationTest.recreatedTopicFailsTheTaskUntilItsOffsetIsSet`.

**Cost:** One more request to the broker every 10 s. The task fails even if it had read every record.
