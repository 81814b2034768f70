# A text shard that missed the statistics read was not asked again

- **Found by** a model that read the code.
- **Symptom.** On real processes, one of two text shards paused for 5 s. A search with `timeout_ms` 10,000 was `partial` after 3.8 s. It is now complete after 5.1 s.
- **Cause.** The statistics get half of the scans' time, and `KeywordScanner` gave up a shard that had not answered by then.
- **Fix.** After it has searched the other shards, it reads the missing statistics again, and with them searches all shards. It keeps the first answers unless more shards answer.
  Searching the late shard with only the others' statistics would score its rare terms wrongly, in a response that is not `partial`.
- **Tests.** `SearchRefillSimulationTest.textShardThat*`.
- **Cost.** With a shard that stays silent, the `partial` response took 7.5 s instead of 3.8 s. A vector search has the same deadline.
