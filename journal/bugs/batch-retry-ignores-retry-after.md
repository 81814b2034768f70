# A refused operation of a batch was retried at once

**Found by:** an independent tester (a model), by reading.

**How it showed:** Both clients resent an operation 50 ms after its 429, where a single write waits for a second.

**Cause:** A batch's 200 had no `Retry-After`, and the clients read that header only from errors.

**Fix:** The response has it if an operation got 429 or 503, and both clients wait for it.

**Test:** `WorthwiseClientTest.retriesRefusedOperationAfterTheRetryAfterOfItsBatch` and its counterpart in `client.test.ts`.

**Cost:** A batch with a short refusal takes a second longer. The effect on the speed of a throttled import was not measured.
