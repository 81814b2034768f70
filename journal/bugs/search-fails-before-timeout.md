# A search of several shards failed long before its timeout

**Found by** an independent tester of search (a model).

**Symptom.** With the text node paused for 9 s and `timeout_ms` 20,000, a keyword search got 503 after 7.5 s. The new test showed the same for a vector
search, after 12 s.

**Cause.** With several shards, each step keeps time for the later ones, so that one silent shard gives `partial` instead of 503. The search also gave up at
such a deadline when no shard had answered, although no later step could use the time.

**Fix.** `ShardRanking` then starts again with the remaining time. If some shards answer, a silent one still makes the response `partial` before the
timeout, because the join needs the rest of it.

**Test.** `SearchRefillSimulationTest.waitsUntilTheTimeoutIfNoShardAnswers`.
