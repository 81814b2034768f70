# A search with `context_chunks` omitted pages that were being edited

- **Found by** an independent tester of search (a model).
- **Symptom.** Complete responses lacked a page whose matching chunk never changed: with `max_hits_per_document` while another matching chunk was edited, and without it while pages grew by over 32 KiB.
- **Cause.** A hit that the read of the contexts removed counted as an outdated candidate. But the other candidates of its document had been discarded when it was full, and excluded from further scans.
  And the text store returns nothing for a document whose contexts outgrow the response, exactly as for one that is now hidden.
- **Fix.** In both cases the search runs again from its scan, up to four times in all and while a quarter of its time remains. After that the response is `partial`.
  Restoring the discarded candidates would not cover the excluded documents. A flag for outgrown contexts would not come from a store of the previous release.
- **Test.** `ContextSimulationTest.nextChunkOfAFullDocument*`, `hitWhoseContextOutgrowsTheResponseIsKept` and `searchIsPartialIfItsContextOutgrowsEveryResponse`.
- **Cost.** Such a search costs up to four times as much. One whose hit is deleted or hidden between the join and the contexts can repeat too, where a refill would have sufficed.
