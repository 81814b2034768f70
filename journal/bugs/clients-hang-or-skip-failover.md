# The clients hung in a response body, and never retried a timeout

**Found by:** an independent tester of the clients (a model).

**How it showed:** When a response stopped after its headers, the Java client and the CLI were still blocked after 90 s. With a
paused gateway and default settings, both clients failed after 30 s without trying the healthy one. By reading, the TypeScript
client also took `EHOSTUNREACH` during a connect for a lost response.

**Cause:** `HttpRequest.timeout` of JDK 25 ends with the headers. The retry timeout began before the first attempt and was no
longer than the request timeout. The list of connect errors was incomplete.

**Fix:** The Java client waits for the whole exchange with a timeout, and cancels it. The first timeout on each gateway but the
last does not count towards the retry timeout, and the request then prefers the other gateways. A longer default would have left
the same trap for other values, and a shorter request timeout would cause more unknown outcomes. TypeScript recognizes a failed
connect by its system call, because the same code can end an established connection.

**Test:** `WorthwiseClientTest.failsOverWhenAResponseStalls`, and in `client.test.ts` the tests of a failover after a timeout and
of an unreachable host.

**Cost:** If all gateways are silent, a request takes one request timeout for each of them, and at least two.
