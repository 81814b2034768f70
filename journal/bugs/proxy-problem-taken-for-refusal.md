# A proxy's 503 made both clients apply a write twice

**Found by:** an independent tester of the clients (a model).

**How it showed:** A proxy forwarded an unconditional put and answered 503 as `application/problem+json`. The clients resent the
put, which undid another client's restriction of the readers.

**Cause:** The media type alone identified a gateway, although it is a standard that proxies use too.

**Fix:** An error is a gateway's only if it has `status`, `code` and `detail`, and a 503 only with one of the API's two codes and
`retryable`. Any other 5xx is an unknown outcome.

**Test:** `WorthwiseClientTest.problemDocumentOfAProxyIsNoRefusal` and its counterpart in `client.test.ts`.

**Cost:** A new code for 503 must be added to both clients, which until then treat it as an unknown outcome.
