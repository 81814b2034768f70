# An upgrade recorded a wrong model beside inline images

**Found by** an independent tester of the embedder (a model).

**How it showed.** The pages of `bf7e083` had inline images, and the server ran another model at the upgrade. That model was recorded, 29 of 30 searches missed their page, and `verify` passed.

**Cause.** The sampler read four vectors, dropped those with encoded data, and reported a shard without samples as one without vectors.

**Fix.** It samples documents, and takes a chunk with text from each. A chunk with both text and data is compared with and without the data, since releases differ in that.
A shard counts as empty only after every document with a vector, or 256 random ones, had nothing but data or provisional vectors.

The new test then failed for another reason. The right model returned between the request for the reference text and that for the stored chunk, so the wrong model's reference vector was recorded for good.
The reference text is now embedded again after the comparison, and both vectors must agree. A load balancer that mixes models during such an upgrade can still pass that.

**Tests.** `EmbeddingServerTest.recordsOnlyTheModelOfOlderVectorsThatWereDividedOrAreBesideImages` and `ModelCheckingEmbedderTest.recordsNoReferenceVectorFromBefore*`.
