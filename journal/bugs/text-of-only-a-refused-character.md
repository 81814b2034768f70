# A text of only a refused character stayed pending

**Found by** an independent tester of the embedder (a model).

**How it showed.** A server answered 400 to every input with `~`. A page with only that character stayed pending, so its workspace's searches with `min_version` got 503. Such a query got 503 instead of 400.

**Cause.** A failure counts against an input only after the server has accepted another, and on an idle node that was an [excerpt](../reversible-embedder-verdicts.md) of the failed text.
Every excerpt of this text failed too. `bf7e083` sent a synthetic probe instead. No test caught the change, because each one's failing text had the refused marker beside ordinary words.

**Fix.** A failed excerpt is followed by `ping` and a number, and the two alternate, so a server that refuses either one still gives evidence. The number depends on the text and the attempt, against caching proxies.

**Tests.** `EmbeddingServerTest.pageOrQueryOfOnlyARefusedCharacterDelaysNothing` and `QueryEmbedderTest.queryWhoseEveryExcerptIsRefusedIsInvalid`.
