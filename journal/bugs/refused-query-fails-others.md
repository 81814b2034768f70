# One query's 403 failed the other queries of its call

**Found by** an independent tester of the connectors (a model), on real processes.

**Symptom.** When a content filter refused one query with 403, the searches that shared its embedder call got 503.

**Cause.** `QueryEmbedder` took 403 for a wrong key, and failed every query of the call without a retry.

**Fix.** Each query is repeated alone, and `RefusalCheck` tells a refused query (400) from a wrong key (503).

**Test.** `QueryEmbedderTest`.

**Cost.** With a wrong key, a search costs up to two more calls before its 503.
