# The clients kept using a gateway that was cut off

**Found by:** an independent tester of the clients (a model).

**How it showed:** One of two gateways could not reach the cluster, and answered 503 after 10 s. `put` and `delete` failed without
trying the other, and so did 11 to 16% of the puts of both clients.

**Cause:** A retry took the next gateway of a counter that all requests share, so it could get the same one again. One slow 503
also used up the CLI's whole retry timeout.

**Fix:** A retry goes to the gateway that has failed this request least often. The first failure on a gateway does not count
towards the retry timeout while another is untried. A gateway whose 5xx took a second or more is avoided for 5 s.

**Test:** `WorthwiseClientTest.failsOverWhenAResponseStalls`, and the test of a slow 503 in `client.test.ts`.

**Cost:** During an outage of the whole cluster, a request tries every gateway before it fails.
