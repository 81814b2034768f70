# One query's 403 failed the other queries of its call

**Found by** an independent tester of the connectors (a model), by reading.

**Symptom.** When a content filter refused one query with 403, the searches that shared its embedder call got 503.

**Cause.** `QueryEmbedder` took 403 for a wrong key, and failed every query of the call without a retry.

**Fix.** Only a query that fails alone is failed. The others are repeated alone, as after any other failure.

**Test.** `QueryEmbedderTest`.

**Cost.** With a wrong key, a query that shared a call costs one more call and 5 ms.
