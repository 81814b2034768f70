# The Java client got no response while the common pool was busy

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** With one long task in the common `ForkJoinPool` on 2 cores, a stored put ended as `outcome_unknown` after 30 s.

**Cause:** The fix for a stalled response body had replaced `send` with `sendAsync`, whose future completes on that pool.

**Fix:** `send` returns at the headers, and the calling thread waits for `ResponseBody` with a deadline. A virtual thread would
have depended on another pool that the application shares.

**Test:** `WorthwiseClientTest.receivesAResponseWhileTheCommonPoolIsBusy`.

**Cost:** None known.
