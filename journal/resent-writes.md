# Ordered and resent writes

## A resend across a reopening

A source version makes a resend harmless only while the log remembers it, and deleting a workspace clears it. A gateway that lost a
response resent the put after another client had deleted and reopened the workspace, and the page came back.

| Option | Verdict |
|---|---|
| Never resend | Every leader failure becomes a 504 for feeds, and the clients' own resends have the same fault |
| Keep source versions across the deletion | Changes documented behavior, and keeps the document IDs of a deleted workspace |
| A table of request IDs in the log | A row for each write, and it needs an expiry, hence a clock |
| Mark only the resend | The first attempt can be the late one |
| **Bind every attempt to one life of the workspace** | Chosen. No state, no clock, and no extra round trip except just after a reopening |

The gateway uses a version that the partition returned before the first attempt as an upper bound of the workspace's deletion
version. Clients do not know partitions, so they send the exact deletion version, 0 at first, and learn the right one from a 412.
Both change the value only while no attempt has an unknown outcome.

## Every place that resends a write

| Place | Resends after | Why it is safe |
|---|---|---|
| `ReplicaGroupClient.callLeaderOnce` | a definite refusal | No attempt entered the log |
| `PartitionWriteQueue`: moved key, replaced base, lagging store, outdated bound | a result that says so for all operations of the key | That attempt had no effect |
| `LogWriter` | an unknown outcome of one operation with a source version | The source version, and the deletion bound |
| Both clients, single writes and batches; `import` through them | no connection, or a gateway's own 429 or 503 | Definite refusals. A proxy's 5xx counts as unknown |
| The same | an unknown outcome, with `If-Match` | Versions are never reused, also after a reopening or a forced recovery |
| The same | an unknown outcome, with a source version | `if_deleted_version` |
| Clients: create or reopen a workspace | an unknown outcome | Creating never reopens, and reopening names one deletion |
| Clients: delete a workspace | never after an unknown outcome | |
| `ControllerCalls`: put an API key | any failure | The ID is chosen once, and a revoked key stays revoked |
| `ControllerCalls`: start an operation | any failure, for 8 s | The ID is chosen once, and the last 500 finished operations are kept |
| Clients: revoke a key, verify, compact | an unknown outcome | A repeat changes no data |
| The controller's steps | any failure | Compare-and-set on the epoch or the membership index; IDs are never reused |
| Raft appends, feed batches, embedding results | any failure | Term and index; the start-position guard; the pending-row check |

## Source versions for each field

One counter for the document cannot order a patch: either the delayed put is refused and its text is lost, or it is applied and
undoes the patch. So text, title, readers and attributes each have one. Comparing random orders with the same writes in source order
needs three rules that the simple version lacks:

- A put without `readers` does not set them, so an older put that has readers must still apply those, even to a tombstone.
- A delete that arrives after a later patch keeps that patch's title and attributes in the tombstone, for a put between the two.
- A write without a source version takes the highest one so far. Otherwise a stale put could undo an unversioned change of readers.

A row stores a field's source version only if it differs from the text's, so older rows need no migration. Older log entries lack
`orders_fields` and replay under the old rule; without that flag, a put that was refused before an upgrade could apply after it.

## A lag of 57 years, and one that came back

Log time starts at the wall clock, and a shard that had never answered counted as log time 0. The lag is now bounded by the
workspace's first change.

A lag of 0 followed by 7 s, with no write between, is not an understatement in itself. Freshness describes the replica that answered,
and the other replica, or one that restarted from its checkpoint, can be behind.
`SearchSimulationTest.lagIsZeroOnlyWhileAnAnsweringReplicaHasTheChange` produces that sequence, and searches agree with both figures.
