# The console said "Healthy" while the embedder answered 500 with `Retry-After`

**Found by** a model, by reading. A developer and an independent tester of the tools (both models) reproduced it on real processes.

**How it showed.** One page waited, and every call got 500 with `Retry-After: 120`. None of 134 samples over 270 s had `embedder_failing`.

**Cause.** `EmbedderOutageDetector` reports a long `Retry-After` only after a recent failure, and did not count 424 and 500, which an input can cause.

**Fix.** They count if they request a delay of 10 s or more. In the same script, the report began after 12 s and ended when the page was embedded. It has no cost.

**Test.** `EmbedderOutageDetectorTest.reportsALongRetryAfterWithStatus500`.
