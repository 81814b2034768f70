# The TypeScript client took a cut TLS handshake for an unknown outcome

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** The first of two gateways was killed during the handshake, or was behind a TCP proxy without a backend. A put without a source version
failed with `outcome_unknown`, although nothing was sent.

**Cause.** Node.js reports that as `ECONNRESET`, as it does a reset after the request.

**Fix.** An error that `fetch` has published on its diagnostics channel `undici:client:connectError` counts as no connection.

**Test.** `skips a gateway that calls * during the TLS handshake` in `client.test.ts`. The tester's script passes.

**Cost.** The client imports `node:diagnostics_channel`.

**Unchanged.** If one gateway is down and the last one tried has an untrusted certificate, both clients fail without a retry, as [the manual](../../docs/clients.md#retries) says.
