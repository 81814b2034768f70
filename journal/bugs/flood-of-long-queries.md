# A flood of long queries failed other workspaces' searches

**Found by** an independent tester of the fixes to requests (a model).

**How it showed.** The query embedder served 6 queries of 8,000 bytes a second, and one workspace sent 12. Half of the others' searches got 503, and the flood had 1 success in 120. `worthwise_gateway_throttled_flows` stayed 0.

**Cause.** `EmbeddingQueue` counted queries, whatever their size, and always let 16 run. That was 2.6 s of work. The gauge read only `FloodGate`.

**Fix.** The running bytes are limited as the count is: to those of the recent answers, or 16 KiB. At a saturated server, the minimum of 16 queries falls to what it answers in a second. The gauge includes the workspaces that an embedder's queue refused in the last 2 s.

**Test.** `QueryEmbedderLoadTest.floodOfExpensive*`. In the tester's script, all 20 searches of the others succeed, and about half of the flood's. In two runs of the flood of short queries, 0 and 1 of the others' 600 searches failed, with a p99 of 1.7 and 1.6 s (1.8 s before).

**Cost.** A burst of long queries waits up to 350 ms from its fourth query. At a server that is as slow for short queries, the first 16 still start before the saturation shows, so others can fail at the start of a flood.

**Open.** A server with a token bucket answers the others' calls with 429 too, and a `Retry-After` of 2 s exceeds their timeout (`floodAtARateLimited*`, expected to fail). Counting such a response as saturation was tried and kept, but does not end it: the flood's admitted queries still take the last tokens. Pacing by the server's rate, with a reserve for other workspaces, was not built.
