# Refuted leads: gateway

**A malformed request has no audit line.** We sent eight malformed workspace `DELETE`s to a real node. All got 400, and five had a line. In the other three, an invalid
header name or a header of 70 KB came before `Authorization`, or that large header directly after it. The parser then has not passed on the key, and only requests with
a valid key are audited. [The manual](../docs/security.md#audit-log) now says so.
