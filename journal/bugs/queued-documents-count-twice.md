# Queued documents counted twice in the keyword statistics

- **Found by** a model that read the code.
- **Symptom.** On real processes, a patch of an attribute moved the three best hits behind four others, whose term is more frequent.
- **Cause.** `KeywordSearch` added the statistics of the scanned documents to those of the postings, which still held them.
- **Fix.** `PostingsSearch.computeStatisticsWithout` subtracts their indexed chunks. Once a change is indexed, the chunks that it replaced still count until a merge, as
  [documented](../../server/store/src/main/java/com/worthwise/store/postings/package-info.java). A patch replaces all chunks of its page, so it can reorder close hits then too.
- **Test.** `KeywordIndexSimulationTest.queuedDocumentsCountOnceInTheStatistics`.
- **Cost.** One dictionary lookup for each scanned document and segment. With 30 short pages queued, the median search took 8.8 ms instead of 5.7 ms, in one run each on an overloaded machine.
