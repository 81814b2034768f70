# One input stopped embedding for every workspace

**Found by** an independent tester of the clients and connectors (a model), on real processes.

**Symptom.** The embedder answered each request that held one text with 403, 502, a reset or an empty vector. None of 21 workspaces got a new vector
until that page was deleted.

**Cause.** The scheduler took those failures for an outage. It paused all calls and sent the same batch again, without end.

**Fix.** A batch that fails in such a way twice, or once with a status that suggests a wrong key, is divided as after a 400, and a probe
decides whether the server is down. Only a failed probe pauses the node. A single input is rejected by the existing `RefusalCheck`. Throttling never
blames an input, because a token limit admits a short probe while it refuses a chunk. An input after which the probe fails too may be
what crashes the server, but nothing proves that, so it stays pending and waits up to 2 minutes between attempts.

**Wrong guess.** Equal delays for such inputs kept a harmless neighbor in step with the crashing one, so it never succeeded. The delays now have jitter.

**Tests.** `FailingInputTest`.

**Cost.** Two probe calls or more for each such failure. The fake embedder's statistics no longer count probes.
