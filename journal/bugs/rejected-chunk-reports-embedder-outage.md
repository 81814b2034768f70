# One rejected chunk made the console report a failing embedder

**Found by** an independent tester (a model), as a regression of [an earlier fix](console-misses-status-500-with-retry-after.md).

**How it showed.** The embedder answered one text with 500 and `Retry-After: 30`, and all others with 200. On an idle node without lag, 21 of 40 samples had `embedder_failing`.

**Cause.** A rejected chunk is retried every 20 s. Each failure left a retry delay with no successful call after it, which `EmbedderOutageDetector` took for an outage.

**Fix.** The delay of an input failure counts only while the node has pending chunks. In the same script, 0 of 40 samples had the report.
A real node whose embedder gave that response to every call still reported it after about 10 s. The scheduling of calls is unchanged, and the fix has no cost.

**Still open.** Another independent tester (a model) got the report in 14 of 35 samples with two vector nodes, because the pending chunks include those of followed shards.
`EmbedderAlarmTest.rejectedChunkWithARetryAfter*` is expected to fail. No fix was tried, for lack of time.

**Not covered.** By reading, a retry that gets 503 with a long `Retry-After` can still cause the report. That was not run.

**Test.** `EmbedderOutageDetectorTest.ignoresTheRetryAfterOfARejectedChunk`.
