# A crash during a forced recovery left no replica with a state

**Found by** the simulation that crashes a recovery at each disk operation.

**How it showed.** After the restart, the other two replicas deleted themselves. The forced one had no complete state, and `recover` was refused.

**Cause.** The membership of the sole voter was durable before the repaired state, which had never been flushed.

**Fix.** `ForcedRecovery` flushes the state before it changes the log.

**Test.** `DamagedRowReplaySimulationTest.recoveryRepeatedAfterACrashAtAnyDiskOperationAppliesEachCommandOnce`.

**Cost.** One flush for each forced recovery.
