# A rolling restart failed the puts of clients that write rarely

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** 150 Java clients each sent an unversioned put about every 5 s, with a round trip of 50 ms. In 5 of 9 restarts, a put failed with `outcome_unknown`.

**Cause.** A gateway announced its stop only in responses. It closed the connections that had stayed idle, and a request could cross that close on the wire.

**Fix.** At the end of the drain, each connection without a request in the handler gets an unsolicited 503 with `Connection: close`, and its further input is discarded.
A client closes such a connection if it is idle, and otherwise reads the 503 as the refusal of its request. The clients are unchanged.

**Not tried.** A shorter idle timeout in the clients: that of the JDK's `HttpClient` is a property of the whole JVM.

**Test.** `NodeServerTest.refusesARequestThatArrivesOnAnIdleConnectionAfterTheDrain`, and `drainDoesNotRefuseARequestThatTheHandlerHasReceived` for the converse.
The tester's script, with 20 TypeScript clients added, had 5 failures in 9 restarts before and none after. With 300 Java clients and no added delay, it had none in 18 restarts.

**Cost.** A stop takes up to 1 s longer if a client leaves its connection open. An upload that is unfinished after the drain's 10 s gets the 503 too.
