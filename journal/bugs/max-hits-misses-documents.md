# max_hits_per_document missed the documents behind long pages

**Found by** an independent tester of the core (a model).

**Symptom.** When 15 pages of 5,000 chunks outranked 20 short ones, a search for 20 documents returned 15 and `partial`, within 1 s of 60 s and on every retry.

**Cause.** Only the gateway skipped the chunks of documents that had all their hits, and it stopped at 65,536 candidates of a shard.

**Fix.** Beyond that count it names those documents in its next scans, and the shard leaves them out. A vector shard then scans without its index, which is
why the exclusions do not start earlier. Searches that were complete before take the same path as before.

**Test.** `SearchRefillSimulationTest.findsShortPagesBehindMoreChunksOfFullDocumentsThanAScanReturns`.
