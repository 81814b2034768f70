# One timeout made a client's batches small for good

**Found by:** an independent tester (a model), by reading.

**How it showed:** After a paused gateway, a long-lived client kept sending requests as small as 256 KiB.

**Cause:** A timeout and a proxy's 413 lowered the same limit, which nothing raised.

**Fix:** A request that succeeds within a sixteenth of the request timeout raises the limit to twice its size, up to the proxy's limit.

**Test:** `BatchSizeLimitTest`, and the test of growing requests in `client.test.ts`.

**Cost:** A link that suddenly becomes eight times slower causes another timeout.
