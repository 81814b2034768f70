# A client's resend undoes an overwriting restore

**Fixed in the three clients, and open in the Kafka sink. Found by** an independent tester of the fixes to requests (a model). Release 0.2.0 has it too.

**How it shows.** A put with source version 20 commits, and a proxy drops its response. Another client restores a restricted record with source version 11 and `overwrite`. The Java client resends the put, which applies again and makes the page public.

**Cause.** The [fix of the gateway's resend](resend-undoes-an-overwriting-restore.md) takes its bound anew for each HTTP request. To the gateway, a client's resend equals a feed's intended replay after the restore.

**No fix exists in the server alone.** The resend and a replay after the restore are the same bytes sent to the same state, and the replay must apply. So the sender has to tell them apart.

**Fix.** The bound is now a condition of the API. The Java, Python and TypeScript clients send it with every attempt, as they do `if_deleted_version`: 0 at first, and after a 412 `document_overwritten`
the workspace's latest version, which then covers all of its documents. They raise it only while no attempt has an unknown outcome.

| Option | Verdict, by reasoning |
|---|---|
| Mark only the resend, or send its age | The first attempt can be the late one |
| A query parameter and a batch field | Release 0.2.0 refuses unknown ones, so a new client could not write during an upgrade |
| Let `if_deleted_version` imply the bound 0 | Released clients cannot raise it, and could never write to a restored page |
| **A header, and a batch field only for a value that a new gateway has named** | Chosen |

**Cost.** A client's first write to an overwritten page of a workspace takes a second request. If that write's first attempt has an unknown outcome, it fails with `outcome_unknown` although the restore may be old.
The condition holds from cluster version 5.

**The sink.** Kafka delivers again every record after the committed offset, also to another process. That equals the replay which an operator starts by resetting the offsets, so the bound would have to be
stored with each record before its first attempt. Pinning it in memory only would be worse than nothing: after an unknown outcome the sink could not tell an old restore from a new one, and would drop a change that never applied.

**Tests.** `WriteSimulationTest.clientsResendDoesNotUndoAnOverwritingRestore` and `batchFieldReplacesTheBoundOfTheHeader`, and three cases in `clients/retry-cases.json`.
`sinksRedeliveryDoesNotUndoAnOverwritingRestore` sends no bound, and is expected to fail.
