# A gateway host with an underscore failed only at its turn

**Found by:** an independent tester of the clients (a model), by reading.

**How it showed:** The Java builder accepted `http://gateway_1:7400`, for which the JDK cannot build a request.

**Cause:** The check of a URL was wider than `java.net.URI`'s syntax of a host.

**Fix:** The builder refuses the URL and names the cause.

**Test:** `WorthwiseClientTest.refusesHostThatTheJdkCannotAddress`.

**Cost:** None.
