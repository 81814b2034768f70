# A silent shard reported another workspace's freshness

**Found by** an independent tester of the core (a model).

**Symptom.** A partial response had `rejected_chunk_count` 7 in a workspace without rejected chunks.

**Cause.** For a silent shard, the gateway used the last freshness that it had seen from it. That of a vector shard describes one workspace.

**Fix.** The gateway remembers the workspace too, and uses version 0 for any other. The `lag_ms` of such a partial response is therefore more often
the age of the workspace, which is too high and never too low.

**Test.** `SearchRefillSimulationTest.silentShardReportsNothingOfAnotherWorkspace`.
