# A gateway that was cut off stayed ready, and answered writes with 504

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** 30 s after a gateway's packets began to be dropped, its `/readyz` was still 200. An unconditional put through it could get 504,
which clients must not resend, although it had never left the machine.

**Cause.** Readiness only required that the directory had been loaded once. An idle connection stays open across a partition, so the next write was
handed to its socket.

**Fix.** From a failed heartbeat until the next response, `LogReachability` pings the members of every partition twice a second. A write is not sent
to a silent one, and so gets 503. `/readyz` is 503 while a majority of every partition is silent. Missing heartbeats alone were rejected as the
criterion, because requests must work without the controller.

**Test.** `IsolatedGatewayTest`.

**Cost.** None while the controller answers. When every partition and the controller have lost their majority, no gateway is ready. Detection takes
about 5 s, and a write in that time has a truly unknown outcome. So has one through a gateway that reaches the controller but not the partition's leader.
