# A client's resend undoes an overwriting restore

**Found by** an independent tester of the fixes to requests (a model). Release 0.2.0 has it too.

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

**Tests.** `WriteSimulationTest.clientsResendDoesNotUndoAnOverwritingRestore` and `batchFieldReplacesTheBoundOfTheHeader`, and three cases in `clients/retry-cases.json`.
On real processes, the page stayed restricted with each client's single and batch write, and became public in all six cases when the proxy removed the header.

## The sink

Kafka delivers again every record after the committed offset, also to another process, so the sink has no first attempt at which to pin a bound. What a record does keep is the time of its commit.

**Fix.** A restore that lowers a source version stores the highest such version and the leader's time in the row. A put or patch with the batch field `source_time_ms` gets 412 if it is at or below both.
The sink then restricts the page to the record's readers, logs the record and skips it, as it does after the restore of a workspace. A delete always applies, because a page without a row must not stay.

| Option | Verdict, by reasoning |
|---|---|
| Pin the bound in memory | A restart loses it |
| Compare only the times | A lagging sink would skip changes that never applied, and so would a replay into a cluster restored from a backup |
| Compare only the source versions | If the source's database is restored too, its new changes have undone versions |
| Return both values with the 412, and let the sink decide | Two requests for each write to a restored page, and a rate limit can admit only the first for ever |
| **Compare both in the log** | Chosen |

Release 0.2.0 refuses the field. So `tryWriteBatch` sends the header with the bound 0 until that fails a write, which only a cluster at version 5 does, and the field from then on.

**Cost.** About 15 bytes in a row whose source version was lowered, from cluster version 5. Resetting the sink's offsets no longer redoes what `import --overwrite` undid: the rows must be published again.
If the source's clock is ahead of the leader's, a record from within that difference before the restore still applies again. A redelivered record with fewer readers narrows the restored page.

**Tests.** `WriteSimulationTest.sinksRedeliveryDoesNotUndoAnOverwritingRestore`, and in `SinkTaskTest`: `redeliveryDoesNotUndoAnOverwritingRestore`, `restoredSourceReusesTheVersionsThatARestoreUndid` and
`undoneRecordsStillRestrictAndDeleteTheirPage`.
