# A request that the HTTP layer refused had no audit line

**Found by** an independent tester of the gateway (a model), by reading.

**Symptom.** On a real node, a workspace's `DELETE` with a valid key and `Content-Encoding: br` got 415 and left no line. The same held for the
400, 408, 413 and 429 that the server returns without its handler.

**Cause.** Only the gateway wrote audit lines, and it never saw those responses.

**Fix.** The server reports each refusal with the request's head (`HttpHandler.recordRefusal`). Refusals of `screenRequest` take the same path, so
a 429 that the server replaces by 413 is logged with the status that was sent.

**Cost.** One more route lookup for a refused request.

**Test.** `AuditLogTest`, the request with an invalid gzip body.
