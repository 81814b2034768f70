# The console said "Healthy" while the embedder refused every call

**Found by** an independent tester of the console (a model), on real processes.

**How it showed.** One page waited, and the embedder answered 429 with `Retry-After: 120`. The header read "Healthy" for 2 minutes.

**Cause.** `EmbedderOutageDetector` needed two failures, and expected the next one within 90 s.

**Fix.** The gauge `worthwise_embedder_retry_delay_seconds` has the latest response's `Retry-After`. With 10 s or more, one failure suffices, and the report outlasts that delay.

**Test.** `EmbedderOutageDetectorTest`. The tester's script shows "Embedder failing" in 100 of 100 samples.

**Cost.** A rate limit that stops all of a node's embedding for over 10 s shows as a failing embedder.
