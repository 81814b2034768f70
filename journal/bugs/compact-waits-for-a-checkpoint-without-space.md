# `compact` waited for an index checkpoint that the disk could not hold

- **Found by** an independent tester of the core (a model), on real processes. Release 0.2.0 did not have it.
- **Symptom.** With a low disk and a workspace of 70,000 chunks, `compact` stayed `running`, named no cause and released almost nothing.
- **Cause.** An erasure [waits for the new checkpoint](erasure-deletes-index-checkpoints.md) before it deletes the old one, for up to 45 minutes by default. Without space the writer retried silently.
- **Fix.** A checkpoint that cannot be written ends the wait. The erasure then deletes the old one, which also frees its space.
- **Test.** `IndexPersistenceTest.erasureDoesNotWaitForACheckpointThatTheDiskCannotHold`. In the tester's script, the compaction now succeeds after 7 s.
- **Cost.** A restart before the next checkpoint builds that index from its vectors.
