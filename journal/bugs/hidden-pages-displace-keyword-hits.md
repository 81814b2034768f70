# Pages that a user cannot read displaced their keyword hits

**Found by** an independent tester of the core (a model).

**Symptom.** With 830 long pages of 1,000 readers each, a search for a word of the one public page had no hits and was `partial`. After the
readers of 150,000 pages were patched, keyword searches got 413.

**Cause.** The postings omit access terms beyond 4 MiB for a document, and hold the old readers of queued documents. The replica returned
all those chunks, and the gateway dropped them one by one, up to its limits.

**Fix.** `RowCheck` tests such a match against the document row in the replica, once for each document and segment. Indexing all access
terms was rejected, because one patch could then write millions of postings.

**Test.** `KeywordAvailabilitySimulationTest.bulkChangeThatIsNotIndexedGivesNoOutdatedCandidates`.
`KeywordIndexSimulationTest.readersThatAreTooManyToIndexStillApply` expected the gateway to drop 200 candidates, and now expects none.

**Cost.** Each search of postings collects twice its candidate count. While the queue is long, it also reads a row for each matching
document that it visits, and is `partial` if that takes two thirds of its time.
