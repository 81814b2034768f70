# A client's resend undoes an overwriting restore

**Open. Found by** an independent tester of the fixes to requests (a model). Release 0.2.0 has it too.

**How it shows.** A put with source version 20 commits, and a proxy drops its response. Another client restores a restricted record with source version 11 and `overwrite`. The Java client resends the put, which applies again and makes the page public.

**Cause.** The [fix of the gateway's resend](resend-undoes-an-overwriting-restore.md) takes its bound anew for each HTTP request. To the gateway, a client's resend equals a feed's intended replay after the restore.

**Not tried yet.** The API needs that bound as a condition, which the three clients pin across their attempts as they do `if_deleted_version`. The test must then send it.

**Test.** `WriteSimulationTest.clientsResendDoesNotUndoAnOverwritingRestore`, which is expected to fail.
