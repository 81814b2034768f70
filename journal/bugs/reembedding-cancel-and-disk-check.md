# A second cancellation went to an abandoned model, and the disk check omitted attributes

**Found by** an independent tester of the embedder (a model).

**How it showed.** A change to `b` was cancelled, replaced by one to `c`, and cancelled again. Every partition ended on `b`. In another run, 12,000 pages with 12 KiB of attributes filled the disk during a reembedding, and every put got 429.

**Cause.** A new operation took its previous embedder from the first partition, which the unfinished cancellation had not returned yet. The estimate of the new replicas counted only their vectors.

**Fix.** An operation that replaces a cancellation inherits its previous embedder. The estimate adds what the current replica stores beyond its vectors, which includes space that a compaction would free.

**Tests.** `ReembeddingSimulationTest.secondCancellationReturns*` and `requiresDiskSpaceForTheAttributesToo`.
