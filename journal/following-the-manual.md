# Following the manual from the package

A model that had written none of the system unpacked the package outside the checkout, and followed the guides and runbooks with its own load and checks.
It used four cores of a shared machine, PostgreSQL 15, SeaweedFS, and the jars of Kafka 4.4.0 and Debezium 3.7.1 from Maven Central. Those have no `connect-standalone.sh`, so it ran the main classes.

## Guides

The tutorial and the guides for an assistant, permissions and a missing page printed what they show. The Python client was installed from the package, and returned only permitted passages with their context.

The PostgreSQL guide loaded the sink through `plugin.path`, which it had not said to set. `pgbench` then inserted, restricted, moved and deleted rows, and a script compared the table with an export.
Four things left private text searchable, all through the example files:

| Trigger | Effect | Fix |
|---|---|---|
| The worker is killed before its first flush of offsets, 60 s by default | Debezium took a second snapshot and streamed from there. 180 pages of deleted or moved rows stayed, with both tasks running. The test had hidden it with a flush every 2 s | `snapshot.mode=no_data`, a slot that `pages.sql` creates, and an `UPDATE` of the existing rows |
| The readers of a page of 600 KB change | With the former row, the record exceeded 1 MiB, and the source task failed | Limits of 64 MiB. The first attempt failed, because the sink's consumer had already created the topic with the default |
| A row above 4 MiB | The sink restricted it and failed, also after a restart, so a later restriction of another page never applied | The example logs such a record and continues |
| `TRUNCATE`, by reading | The sink fails, but every page stays | A trigger forbids it |

With the fixes, table and pages were equal after a kill without offsets, and after a row of 3.3 MB. A sequence that was set back failed the task as described, and the guide's repair worked. Its page stayed public for those 30 s, which the guide now says.

## Backup

Eight writers sent known sequences of puts, patches and deletes, and checked their searches. A restored workspace had to equal its state after some prefix.

| Runbook | Result |
|---|---|
| 162,000 chunks on three nodes: two kills, two splits, and the S3 server killed for a minute | No request failed |
| All data destroyed during a third split; a take-over by four nodes, all killed while they built their stores | The restore resumed. Each workspace was at a prefix, and lacked the last 2.6 s. `verify` was clean, and keys and limits were back. 8 chunks were embedded after the kill |
| `--at` into three nodes | Each workspace was at a prefix from 6.8 s before that time, `verify` was clean, and no chunk was embedded |
| One workspace with `--as` and `--overwrite` under load, also to a time before the take-over; then a replay | 2 to 7 s. The replay reached the latest state |
| A deleted and a damaged object | `backup verify` and `restore` named them, a take-over was refused, and requests got 503 |

| Finding | Fix |
|---|---|
| After `backup verify` had failed, the state was `running` and `backup flush` succeeded, although increments carried the damage into every restore point until the next base, up to 42 h later | A failed verification starts new bases, and a flush waits for them |
| The error named `data/00000000/00-…`, but the S3 key is `data/00000000.00-…` | It names the key |
| After the whole bucket was emptied, the cluster began a new backup in silence | A warning |
| A controller that was elected during an outage of the bucket showed "Restorable: nothing yet" | "unknown". Its lag still counts from the election |
| Progress stayed at 60% for most of a restore | It follows the stores' versions |
| `status` says "Healthy" while a failed restore leaves every request with 503 | Not fixed, because no report to the controller says that a partition is loading. It is a known issue |

A second reader found that only the controller leader's memory held the damage: after a restart of that node, `backup flush` succeeded and the restore still failed
(`BackupSimulationTest.replacesMissingObjectsAfterAChangeOfLeader`). The verification now ends only when the new bases are in a manifest, since the command repeats one that a
change of leader interrupts. Its exit code comes later by the upload of the bases; its progress names the objects at once. Storing the damage would need a new field.

With the earlier fixes, an object was deleted again. After `backup verify` and `backup flush`, a restore had every write and embedded nothing, although all nodes were killed at its start, beside a paused S3 server.

Not followed: a kill during the load of the log, a lost partition or vector shard, and a take-over from a cluster that still serves.

## Upgrade, model and reloads

Three nodes with TLS and an embedding server that checked its key ran under the same load. They were restarted one at a time into a later build of the same cluster version, finalized, and changed from 64 to 128 dimensions.
They then reloaded a key, refused a certificate without its key, reloaded a whole one, and restarted without the old model's settings. No request failed, no search was wrong, and `verify` was clean.

## Version 0.3.0

A developer (a model) built the package where the default `java` was 17, and ran it with TLS on four loopback addresses and a `file://` backup, without load. It ran the commands of the deployment, the rolling restart,
`upgrade finalize`, the three of `backup`, the three restores of a workspace, `compact`, the addition and drain of a node, the listing of `quarantine`, `--trust-disks` after a kill of all nodes, `--lost-node` and a take-over.
All did what the manual says, but `status` was wrong [after the loss of a node](bugs/healthy-without-a-third-log-node.md) and [after the take-over](bugs/take-over-reports-a-foreign-backup.md).

The machine runs neither systemd nor an SSH server, so the lines with `ssh`, `scp`, `sudo` and `systemctl` were replaced by copies and the unit's `ExecStart` command.
This run omitted `--accept-data-loss`, `--adopt-node`, `--controller`, `--partition`, `--skip-vectors`, and `quarantine --delete` and `--restore`.
