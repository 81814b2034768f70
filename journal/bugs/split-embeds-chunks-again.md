# A vector split during a backlog embedded chunks again

**Found by** an independent tester of search (a model), on real processes.

**Symptom.** With a backlog in 12,000 workspaces, a split cost 280 and 413 more embedder inputs than the 120,010 chunks.

**Cause.** The new owner asked the source only for its resident chunks. It reached the spilled ones at the pace of the embedder, after the source was deleted.

**Fix.** A replica that becomes the owner runs a `BacklogComparison` as soon as its peers have stopped embedding, and waits for their calls in flight.

**Test.** `SpilledBacklogTest.successorTakesAllVectorsOfItsSourceBeforeThatIsDeleted`, which had 8,216 inputs for 6,400 chunks.

**Cost.** That pass. If it takes longer than `store.retirement_grace`, the rest can still be embedded again.
