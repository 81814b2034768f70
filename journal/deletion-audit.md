# Every place that deletes or truncates stored state

## Problem

Log replicas deleted their databases after one bad checksum. This lists the other deletions, found by searching the
server for `deletePath`, `deleteTree`, `truncate`, `deleteRange` and `installSnapshot`. The question for each was: what
if this happens on all replicas at once?

## Unsafe, and fixed

| Place | What was lost | Now | Test |
|---|---|---|---|
| `ReplicaSet.rebuildReplica` | The database, before any copy | Kept until the replacement serves, knows a leader and is flushed ([log-repair.md](log-repair.md)) | `LogCorruptionTest` |
| `ReplicaSet.createEmptyReplica` | The database of a replica with a corrupt record, and its WAL entries, which nothing pinned | The record has a spare copy. Without both, the database is kept as a damaged one | `keepsEveryEntryWhenTheRecordOfEveryReplicaIsCorrupt` |
| `SegmentDirectory.replaySegments` | Every entry after a damaged frame, of all groups | They return once a peer has filled the gap | `keepsEveryEntryWhenEachWalHasADifferentDamagedOne` |
| The same | The checkpoint, so that every leader halted although its state was complete | The database stores its checkpoint | `continuesFromTheStateWhenEveryWalIsLostAfterACleanStop` |

The last three tests are in `DiskFaultTest`. Each failed on all 10 seeds before its fix.

Correcting a flipped bit from the frame's CRC-32C was rejected. For other damage to a frame of 1 MiB it would find a
wrong correction once in 500 times.

**Not covered.** An entry after the last checkpoint that is damaged in every WAL that has it still ends the log there,
because the later entries depend on its versions. So does damage to a segment's header, for that segment. The entries after a gap
are kept in memory only, so a second crash before the gap is filled loses this node's copy.

## Safe

| Place | Deletes | Why it is safe |
|---|---|---|
| `ReplicaSet.deleteReplica` | A log replica | A committed membership excludes it, or it was never added. The record says so durably first |
| `ReplicaFiles`, at a start | Leftover databases | Only with a record of the deletion, or the staged child of a split, which the parent replays |
| `ReplicaFiles.quarantineDatabase` | A corrupt replacement | The database that it replaces is still there |
| `ReplicaSet.createChildReplica` | An earlier attempt at the child | The parent still has those rows, and the child has no record |
| `SegmentDirectory.reclaimSegmentsBefore` | WAL segments | Every log moves its pin only after its database is flushed and its checkpoint is durable |
| `SegmentDirectory.preventReuse`, and a start | Spare segments | They were reclaimed |
| `ReplicaLog.appendEntry` | Conflicting entries | It throws at or below the commit index |
| `ReplicaLog.installSnapshot` | The whole log | The log is empty, or lacks a committed position that the flushed state covers |
| Forced recovery | Entries that only lost members had | The operator accepts the loss, and the lost versions are never assigned again |
| `LogTables.deleteForeignRows` | The other side of a split | The child is durable first. After a state copy, the source's node has the child |
| `RowPurger` | Rows of a deleted workspace | Only at or below the committed deletion, on the loop that applies writes |
| `BaseTextEraser` | Unused base text | The state machine refuses a delta that uses any of it |
| `StateCopy.markTextLost` | An older text of a document | A newer version has replaced it |
| `BlobDirectory` | Collected blob files | They were marked from flushed rows, and the packed file is durable first. Damaged values are copied as they are |
| `StorageEngine`, `BlobPacker`, `DurableFiles` | Temporary files | Nothing refers to one before its rename. A start removes them only after it has checked the directory's identity and formats |
| Store: `ReplicaFiles`, `ReplicaRegistry` | A corrupt or retired replica | The log rebuilds any store (I2). Retirement needs a newer shard table. An unknown format halts the node |
| Store: `WorkspaceDeleter` | A deleted workspace | In the batch of the applied version (I3) |
| Vector: `SegmentStore` | Segment files and tails | The flushed manifest does not name them |
| Vector: `PendingSet` | The table of spilled chunks | It is derived from the pending table |
| Vector: `ExtentMigration` | The tables of format version 1 | The old vectors go with the migration's last batch, and samples are derived from them |

The message for a corrupt `identity` file advised emptying the directory. It now names only that file.
