# Each embedder trial repeats the same refused batch (open)

- **Found by** an independent tester of the stores (a model), on real processes.
- **Symptom.** The embedder answered 403 to the probes and to one page. On one node, none of 30 other pages of that workspace was embedded within 420 s. With 400 they took 5 s.
- **Cause.** A 403 pauses the calls for 5 s, and a [trial](bug-refused-probe-stops-embedding.md) lasts 3 s. Its end withdraws the tasks, so the next trial divides the same batch again.
- **Not fixed.** The tasks would have to keep their batch size from one trial to the next. That was not built.
- **Test.** `DegradedEmbedderTest.refusedChunkWhoseProbesAreRefusedStopsNoOtherPageOfItsWorkspace`, expected to fail.
