# An overloaded embedder left chunks with wrong vectors

**Found by** an independent tester of the stores (a model), on real processes.

**Symptom.** For a minute the embedder answered 503 to requests above its remaining capacity. Afterwards up to 10 of 200 chunks scored
0.72 to 0.90 against their own text, permanently. No release had this bug.

**Cause.** The fix for [one input that stopped all embedding](one-input-stops-all-embedding.md) let a repeated 503 blame an input. A probe of 30 bytes
passed where a chunk did not, so the chunk was divided and the sum of its parts was stored.

**Fix.** A failure that an outage or overload can cause never divides a chunk. It rejects one only if probes of the chunk's size succeed.
A short probe still starts each round, because its failure is what suggests that the input crashed the server.

**Tests.** `DegradedEmbedderTest`.

**Cost.** Longer probes use some of an overloaded server's capacity. A chunk that a content filter forbids is no longer searchable through its parts.
A server that sheds load with 500 can [still cause a division](lasting-overload-divides-chunks.md), because some servers report a text that is too long in that way.
