# The clients abandoned a slow conditional write that would have succeeded

**Found by:** a developer (a model), in a comparison of the clients with release `e4d6857`.

**How it showed:** A write with `If-Match` whose response took over 15 s, or 7.5 s in a command, ended as `outcome_unknown`.

**Cause:** Since `retry-after-retry-timeout.md`, every request that is safe to resend timed out early. But this resend gets 412
if the first attempt has applied. In a batch with a document twice, the earlier operation gets 409.

**Fix:** Such a request waits until 1 s before the retry timeout, which still allows one failover. A longer request timeout, as in the
commands, is not shortened.

**Test:** `WorthwiseClientTest.waitsForASlowWriteWhoseResendWouldBeRefused` and its counterpart in `client.test.ts`.

**Cost:** Such a write leaves a silent gateway after 29 s instead of 15 s. In a command it ends as `outcome_unknown` after 30 s, as in
the release, unless `--retry-timeout` is at least that. [A later fix](conditional-command-skips-failover.md) raised its default.
