# With eager indexing, a split could cut over without postings

- **Found by** a model that read the code. Shown in a unit test only, not on real processes.
- **Symptom.** With `keyword.eager_indexing` and no keyword search since the source's start, a split's target was ready before its postings were,
  so a first search would wait for the build that the setting should avoid.
- **Cause.** `CutOverCondition` waited only for postings that a search had used.
- **Fix.** With that setting it waits whenever a source replica serves.
- **Test.** `CutOverConditionTest.eagerIndexingWaitsForPostingsWhileTheSourceServes`.
- **Cost.** Such a split lasts until the build ends (not measured). No format changes.
