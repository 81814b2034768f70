# A retry could begin after the retry timeout

**Found by:** a developer (a model), in a review of an earlier fix.

**How it showed:** With three silent gateways and the defaults, the third attempt would begin after 60 s. The released manual says
that none begins after 30 s.

**Cause:** To get a failover, the first failed attempt on each gateway moved the deadline (`clients-hang-or-skip-failover.md`,
`clients-keep-isolated-gateway.md`). This entry replaces that rule.

**Fix:** The deadline is fixed again. A request that can be resent gets half of the retry timeout, then a quarter, and the full
request timeout once all gateways but one have timed out. The first version took half of the remaining time. That would have
abandoned a gateway just before its 503 in a long outage, and so turned a refusal into an unknown outcome. The commands' default
rose from 10 s to 15 s, because that 503 takes 10 s and an unconditional write must wait for it.

**Test:** `WorthwiseClientTest.beginsNoRetryAfterTheRetryTimeout` and its counterpart in `client.test.ts`.

**Cost:** A healthy response that takes over 15 s (7.5 s in a command) is requested again. A batch with an unconditional operation
keeps the full timeout, so with the defaults its other operations are not resent after one. A command takes 5 s longer to report
an unreachable cluster.
