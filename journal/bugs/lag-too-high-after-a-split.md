# The lag was too high after a split just before an embedder stall

**Found by** the scenario `delete-during-backlog`. [The first fix](../pending-ages.md) left the case of a copy that already had a backlog.

**Symptom.** `lag_ms` was too high by the duration of the copy, 16 s.

**Cause.** A target gives the chunks of its catch-up the age of its copy, and corrected that only once they were the oldest of their workspace. By then the source was gone.

**Fix.** `BacklogComparison` adopts the source's age of every pending chunk, and the cut-over waits for it.

**Test.** `SpilledBacklogTest.successorKnowsTheAgesOfChunksBehindAnOlderBacklog`.

**Cost.** A cut-over waits for the pass, at most a minute. Chunks that it has not reached when the source is deleted keep the older age, which never understates the lag.
