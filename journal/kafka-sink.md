# The Kafka Connect sink

**Problem.** A team that fed pages from PostgreSQL had to write its own consumer, and two mistakes left private text searchable: a refused put kept the
page's old readers, and a restored database made every write stale without an error.

## The source version

These options were compared by reasoning. The tests run the last two.

| Option | Result |
|---|---|
| Debezium's `source.lsn` | A transaction that is open during the snapshot commits changes with a lower LSN than the snapshot's rows, so they would be stale. Incremental snapshots have no LSN. Not offered |
| The record's offset | Needs no column, and orders tombstones. Debezium repeats records after a crash, and those get higher offsets, so an older state returns briefly |
| **A column that a trigger fills from a sequence** | A repeat is stale. A delete carries only the former row, so it takes that version plus 1, and the sequence steps by 2 |

## Replay or backward versions

Both give 409 `stale_source_version`. Ignoring it hides a restored database, and failing on it stops the task after every crash. A replay is always followed
by the record that wrote the stored version, so the sink waits for that record and commits no offset past the stale one. A plain timeout would fail a long replay, so the
wait ends only when the partition's timestamps have passed the time of the refusal, or the partition is idle.

## Found by reading the libraries

- `Struct.get` and the JSON converter replace null by the column's default. With `readers DEFAULT '{*}'`, that would publish a page.
- Without `REPLICA IDENTITY FULL`, an update has no former row, so a move between workspaces would leave the old page. Such a record stops the task.
- Debezium sends a placeholder for an unchanged large value. For the text the sink sends a patch; any other such field is invalid.
