# A rolling restart cut off requests

**Found by:** an independent tester of the clients (a model).

**How it showed:** SIGTERM closed a connection on which a batch was still arriving, so 900 operations got `outcome_unknown`. A
Java client with hundreds of pooled connections lost 5 to 24 puts in about 12 restarts.

**Cause:** A stopping gateway waited 1 s for its connections, whether or not they were in use, and the clients kept selecting it.

**Fix:** The gateway serves on until no request has been arriving for 1 s, for at most 10 s. The clients avoid a gateway that
answers with `Connection: close`.

**Test:** `NodeServerTest.drainWaitsForABodyThatIsArriving`, and the test of a closing gateway in `client.test.ts`.

**Cost:** A stop can take 9 s longer. An upload that needs more than those 10 s is still cut off.
