# A search of several shards dropped documents with equal hashes

**Found by** an independent tester of request histories (a model), by reading.

**How it showed.** In the simulator, a workspace of two vector shards had two long pages whose IDs have one XXH3-64 hash. The recall of its searches was 0.82.
On real processes with random words it was 0.53, and 0.96 after the fix.

**Cause.** The gateway sent deferred chunks back without the filter, which the index had already applied. A replica evaluates the filter again for
documents that share a hash, and a filter without principals matches nothing.

**Fix.** The second request keeps the filter.

**Test.** `DividedWorkspaceSimulationTest.deferredChunksOfDocumentsWithEqualHashesAreFound`.

**Cost.** The filter is sent and parsed twice for a shard with promising deferred chunks. That was not measured.
