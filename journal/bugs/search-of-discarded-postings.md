# A search could read postings that had just been discarded

**Found by** a developer (a model), in a review of the state that search threads share after [an earlier race](keyword-search-race.md).

**Symptom.** None was observed on real processes. A search that overlaps the discarding of damaged postings could omit the queued
documents, and report no lag.

**Cause.** Discarding closes the index and deletes its queues. A closed index still answered from cached blocks and buffered segments, so a
running search could combine the old postings with an empty queue.

**Fix.** A closed index refuses searches. The queue is read first and deleted last, so a search that missed it always sees the closed index.
It costs nothing.

**Test.** `PostingsIndexTest.closedIndexRefusesASearchOfItsCachedBlocks`.

## The rest of the review

It was done by reading, and found no other race.

| Shared state | Why it is safe |
|---|---|
| The caches of terms and of blocks | Entries have only final fields, and each slot is read once |
| Analyzers, encoding buffers, scorers, block inputs | One for each thread, search or Lucene clone |
| A workspace's keyword progress and queue | Progress is published after the refresh, and a search reads it and the queue before the postings |
| A vector index, its access terms and residual planes | Searches hold the read lock, and change only `QueryDifficulty`, which is synchronized. Memory is freed under the write lock |
| Vector write buffers and their summaries | Selected under the monitor of `LayerSet`. Nodes and records are append-only, a summary is complete before it is shared, and blocks are reference-counted |
| Cached sections and segment files | Pinned or reference-counted while they are read |
| Pending ages | Read before the candidates, and a vector reaches the index before it stops being pending |
