# A keyword search missed the chunks that had all of its words

- **Found by** an independent tester of search (a model).
- **Symptom.** Once a query's terms had over 100,000 postings and seldom occurred together, `keyword` and `hybrid` returned chunks with only one of them, with `partial: false`.
  On 809,000 chunks of real text, 21 of 1,200 queries had a recall of 0, such as "function value".
- **Cause.** `BestChunkFinder` scanned the rarer term, looked the others up for its best 256 chunks, and stopped when those added nothing. That is a sample and no bound.
  The benchmark reported one mean over passages of 4 to 30 words, which hid it.
- **Fix.** [MaxScore on windows](../keyword-score-bounds.md) replaces the tiers and their stop rule. A scan that reaches two thirds of its time returns the best chunks so far, and the response is `partial`.
  The benchmark reports recall for word pairs and for unrelated words too.
- **Test.** `TermRunTest.searchFindsTheFewChunksWithWordsThatSeldomOccurTogether` and `scanThatMustStop*`. `searchThatSkipsFrequentTerms*` now requires a recall of 1 instead of 0.98.
- **Cost.** More CPU for long queries, as [measured](../keyword-score-bounds.md#cost). No format or message changed.
