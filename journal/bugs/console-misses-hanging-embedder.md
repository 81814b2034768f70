# The console said "Healthy" while the embedder hung

**Found by** an independent tester of the console (a model).

**Symptom.** With the embedder paused and one page waiting, the header read "Healthy" at 214 s of lag.

**Cause.** A node reported a failing embedder after two failures within 10 s. A single call times out once in 30 s.

**Fix.** `EmbedderOutageDetector` counts the failures since the last success. The report ends with a success, or a timeout and a
minute after the last failure. It has no cost.

**Test.** `ConsoleTest.reportsAnEmbedderThatHangsWithOneChunkWaiting`.
