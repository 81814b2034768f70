# A restarted owner embedded chunks that the log had already replaced

**Found by** `UpgradeTest`, which once counted 48 embedder inputs for a backlog of 45. The test was then weakened to allow discarded
results, which a review of the tests (by a model) noticed.

**Cause.** An owner began to embed after its first batch from a current log replica. If it had missed more than one batch, its
pending rows still had chunks that the later ones replace.

**Fix.** A restarted replica is the owner only once it has applied the version that was committed at its start. One that is being
rebuilt still embeds while it reads the log. `UpgradeTest` again requires that the inputs equal the backlog. The original failure
was a race and was not repeated; the simulation shows this cause every time.

**Cost.** A restarted owner embeds later, by its time to catch up. A peer substitutes after `vector.owner_timeout`.

**Test.** `RestartFaultTest.restartedOwnerWaitsUntilItHasAppliedEveryBatchThatItMissed`, `UpgradeTest`.
