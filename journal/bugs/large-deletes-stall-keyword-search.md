# Deleting a few long pages made keyword searches time out

**Found by** an independent tester of search (a model).

**Symptom.** After 60 pages of 3,000 chunks were deleted, every keyword search for one of their terms got 503, without end.

**Cause.** A delete counted as 1 in the queue, and a queue of up to 64 is never indexed. Each search read the stored fields of all 180,000
dead chunks to exclude them.

**Fix.** A change counts with the larger of its old and new size, which also covers a long page that is replaced by a short one. A search
that rejects a document skips its other chunks without reading them.

**Test.** `KeywordAvailabilitySimulationTest.removalOfManyChunksIsIndexedWithoutFurtherChanges` and
`PostingsIndexTest.readsOneChunkOfEachRejectedDocument`.

**Cost.** Large deletes now show as keyword lag until the indexer has applied them.
