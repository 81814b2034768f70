# A rolling restart without unknown outcomes

**Problem.** The first run of `RollingRestartTest` (three nodes, eight clients, writes without a source version) failed at the first
restart: two writes got 504 `outcome_unknown`, "connection reset by peer". The node had handed over its leadership correctly. But the
other gateways still had it cached as the leader, and a write that they sent while the process was exiting got neither a refusal
nor an answer. A gateway may not resend such a write.

| Option | Verdict |
|---|---|
| Give the test's writes a source version | Hides the failure: plain writes would still get 504 at every deployment. Not tried |
| Sleep before exiting, until gateways have learned the new leader | A gateway learns it only from its next request to that partition, so no delay is long enough. Not tried |
| A `GOAWAY` frame with the last call ID served, as in HTTP/2 | Chosen. Call IDs already rise on a connection, so the client knows exactly which calls had no effect |

With `GOAWAY` the unchanged test passed: 1,729 iterations of put, patch and get across three restarts, on a busy machine.

HTTP/1.1 has no such frame. A gateway marks its responses `Connection: close` for a second or more. Closing the idle connections after that
left a request that crossed the close with an unknown outcome, so [they get a 503 first](bugs/restart-closes-idle-connections.md).
