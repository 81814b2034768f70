# A shard whose index exceeded only the heap was not split

- **Found by** a model that loaded a billion chunks of 16 dimensions on 66 machines.
- **Symptom.** Four nodes refused the indexes of two shards with 10.5 million chunks each, every 30 s, and scanned them. The search p99 was 3.8 s. The planner split them only by load, slowly.
- **Cause.** An index needs 12 bytes of heap for a chunk, here 120 MiB of the 70 that a node had for that. A replica reported only its bytes outside the heap, which fitted easily. Many readers or attributes can have the same effect with any model.
- **Fix.** A replica reports the larger of its two shares of the node's capacity. The planner's rules for index memory then split or move it, and no message changes.
- **Test.** `IndexCacheTest.indexThatExceedsOnlyTheHeapIsReportedAboveTheCapacity`, with `IndexMemoryPlacementTest` for the rules. On three real nodes with 30 MiB for that heap and 3.3 million chunks, the split began within a second of the first refusal. The run ended before its cut-over.
- **Cost.** The sum over a node's replicas is too high if some are limited by the heap and others are not.
