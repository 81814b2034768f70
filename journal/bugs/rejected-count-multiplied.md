# A refill multiplied rejected_chunk_count

**Found by** an independent tester of search (a model).

**Symptom.** A workspace with one rejected chunk reported 3 in a search with `max_hits_per_document`.

**Cause.** The freshness of every scan counts for a response, and the counts of three scans of one shard were summed.

**Fix.** Only the first scan of a shard contributes its count.

**Test.** `SearchRefillSimulationTest.countsARejectedChunkOnce`.
