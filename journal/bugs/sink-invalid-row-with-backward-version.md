# The page of an invalid row with a backward version stayed public

**Found by:** an independent tester of the Kafka sink (a model).

**How it showed:** After the sequence was set back, a public row became private and oversized. The sink logged that it had restricted the page, which stayed public, and the task kept running.

**Cause:** The `restrict` had the low version, so it changed nothing and got 200. Neither it nor the invalid write revealed the stored version.

**Fix:** Each invalid record [probes](../kafka-sink.md#fences) the stored version. A stale one is tracked like a valid one: without a successor, the task restricts the page and fails.

**Test:** `SinkSimulationTest.invalidRowWithABackwardVersionRestrictsItsPageAndFailsTheTask`.

**Cost:** One more batch for the invalid records of a poll. The record is still logged as restricted at once, although a backward one is restricted only after `replay.timeout.ms`.
