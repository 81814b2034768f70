# Hybrid search omitted a page whose title had just changed

- **Found by** a model that read the code. An independent tester of request histories (a model) also showed it, and its script passes with the fix.
- **Symptom.** Just after a patch had removed the query's word from a page's title, a hybrid search with `max_hits_per_document` 1 returned
  fewer than `top_k` hits and lacked that page, with `partial` false. On one real process, 5 of 8 searches showed it, and none of 8 with the fix.
- **Cause.** The keyword ranking still offered the chunk for its former title, and `FusedRanking.acceptsHit` rightly rejected it. The chunk
  stayed in `fusedChunks`, so it was dropped as a duplicate when the vector ranking returned it in a later round.
- **Fix.** A rejected chunk leaves that set.
- **Test.** `LaggingStoreSimulationTest.hybridSearchKeepsAVectorMatchWhoseReplacedTitleHadTheKeyword`.
- **Cost.** Such a chunk's text is read twice.
