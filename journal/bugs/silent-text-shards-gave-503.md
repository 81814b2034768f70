# Silent text shards gave 503 instead of `partial`

- **Found by** an independent tester of search (a model).
- **Symptom.** With the only text node paused, `keyword` and `hybrid` got 503, but `vector` a partial response, as the manual describes for all modes.
- **Cause.** `ShardRanking.requireAnyResponse` applied the rule for vector shards to text shards.
- **Fix.** Text shards fail a search only if they refuse it for overload.
- **Test.** `DiagnosisSimulationTest.searchWithoutItsTextStore*`.
- **Cost.** Such a response has no hits, so a client must check `partial`.
