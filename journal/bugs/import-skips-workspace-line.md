# A gateway crash during a restore left deleted workspaces writable

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** One of two gateways was killed while `import` restored the lines of deleted workspaces. Up to 9 lines failed
with `outcome_unknown`, and some of those workspaces accepted a late put.

**Cause:** The line of a workspace got one attempt, because a deletion had no condition that made a resend safe.

**Fix:** The deletion has `if_unchanged_since`, and is resent like a document.

**Test:** `TransferFaultTest.restoredWorkspaceRemembersItsDeletion` loses the first deletion, and delivers it after the import.

**Cost:** None.
