# The model check declared the right model wrong

**Found by** an independent tester of the embedder (a model).

**How it showed.** A server truncated its inputs after 128 words, and most chunks were longer. At the hourly comparison with stored chunks, every node reported a mismatch for good:
text searches got 503, and nothing was embedded. With a server that refuses long inputs, an upgrade from `bf7e083` never recorded a model, and so never embedded again.

**Cause.** The check embedded a sampled chunk whole, although its stored vector was the sum of its parts. The sampler's random 8-byte keys never lay inside a workspace, whose keys share a prefix,
so each repeat read the same four rows.

**Fix.** `SampleComparison` halves the longest part, by tokens and then by bytes, until a sum matches. That is the sequence of divisions that a decreasing limit produces, so it needs no knowledge of the limit.
`ChunkSampler` draws a workspace and then a document inside it, and takes the document's shortest chunk. While the reference text matches, a long chunk that no division reproduces shows a mismatch
only if its similarity is below 0.35, because an earlier release can have stored it truncated at a limit that the server no longer has.

Comparing only chunks that were embedded whole was rejected: no row records that, and a workspace can have none. Its upgrade would then either wait for good or accept any model.

**Tests.** `EmbeddingServerTest.hourlyCheckAcceptsChunksThatWereEmbeddedInParts`, and `ModelCheckingEmbedderTest.comparesAChunkThatTheServerRefusesByItsParts` and `chunkThatWasTruncatedAtAFormerLimit*`.

**Cost.** Under a wrong model, a comparison sends up to 63 parts of each of four chunks instead of one input. Behind a proxy that caches the reference text, the hourly check misses a related model if all four samples are long.
