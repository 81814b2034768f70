# A conditional command tried no second gateway

**Found by** a developer (a model). It was a cost of [an earlier fix](slow-conditional-write-is-abandoned.md), and one of the README's known issues.

**How it showed.** With the first of three gateways stopped by SIGSTOP, `put --if-version` failed with `outcome_unknown` after 30 s.

**Cause.** A conditional write gets the whole request timeout of 30 s, because its resend is refused if the first attempt has applied. The retry
timeout of commands was 15 s, so no retry could follow.

**Fix.** `put`, `patch` and `delete` with only `--if-version` default to a retry timeout of 45 s. The condition lets at most one attempt apply.
A shorter attempt would have brought the earlier bug back.

**Test.** `ConditionalFailoverTest` runs the three commands against a silent and an answering server. It replaces a test that required an attempt
below 15 s, and so prescribed that rejected fix.

**Cost.** Such a command takes 45 s instead of 15 s to report an unreachable cluster or a lasting 429.
