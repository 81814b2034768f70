# A vector search missed a rare subject if its query also named a large topic

- **Found by** an independent tester of search (a model).
- **Symptom.** In 100,000 pages, such queries had a recall of 0.69 to 0.71, with `partial: false`. Pages of the topic replaced pages that scored 0.1 higher.
- **Cause.** The topic's lists filled the sample first, so `StopRule` skipped most of the unrelated lists, where the subject's pages are. Those are too near to their own centroids to count as novel.
- **Fix.** When the scan has converged, and two of its best results were found far from the centroids of unrelated lists, it also reads the outliers of every list, which are about 5% of the postings.
- **What failed.** Counting only primary postings gave a recall of 0.905 with two such results, and 0.945 and 0.973 with one. Most of the subject's pages are first found by their secondary postings. With those it is 1.000.
- **Test.** `CodeIndexTest.rareSubjectIsFoundBesideALargeTopicOfTheQuery`.
- **Cost.** In `benchmarks/vector-index`, a search reads 2 to 5% more codes at 1 million chunks, and 5 to 11% more at 4 million. A sweep grows with the shard, and larger ones were not measured. The smaller sweep of novel postings takes 30 to 100 ms at 15 million.
- **Limit.** This is a heuristic and no bound. A subject of which the scan finds under two pages is still missed, and the reduced scan of a hybrid search does not sweep.
