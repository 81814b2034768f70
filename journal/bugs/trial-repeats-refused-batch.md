# Each embedder trial repeated the same refused batch

- **Found by** an independent tester of the stores (a model), on real processes.
- **Symptom.** The embedder answered 403 to the probes and to one page. On one node, none of 30 other pages of that workspace was embedded within 420 s. With 400 they took 5 s.
- **Cause.** A 403 pauses the calls for 5 s, and a [trial](refused-probe-stops-embedding.md) lasts 3 s. Its end withdraws the tasks, so the next trial divides the same batch again.
- **Fix.** A pending chunk keeps the batch size that its last refused trial call left. It also counts its refusals alone, and its next task moves to the end of the queue that often.
  A flag would not do, because a long outage can refuse every chunk alone. On real processes the 30 pages took 230 s after an outage, and 75 s without one.
- **Tests.** `DegradedEmbedderTest.refusedChunkWhoseProbesAreRefusedStopsNoOtherPageOfItsWorkspace` and `refusedFirstChunkIsNotSentInEveryHalfOpenState`.
- **Cost.** Two integers for each resident pending chunk. After an outage with a wrong key, the chunks that the trials sent are embedded in smaller batches.
