# A vector replica did not serve after a restart during a backlog

**Found by** an independent tester of search (a model), on real processes.

**Symptom.** With a stalled embedder and a backlog in 15,000 workspaces, a node that restarted without its peer answered every search with 503 until 80% was embedded.
The test shows the same for an owner whose peer is up.

**Cause.** A replica was ready once a resident chunk of each workspace had been missed at its peers. A replica that embeds never
evicts, so the other workspaces waited for the embedder.

**Fix.** `BacklogComparison` compares the whole pending table with the peers, without needing resident capacity. Its end makes the replica ready, at once if no peer is left.

**Test.** `SpilledBacklogTest.restartedReplicaServesDuringAStall`.

**Cost.** One pull for each 512 pending chunks after a start or a change of owner.
