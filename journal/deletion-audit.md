# Every place that deletes or truncates stored state

## Problem

Log replicas deleted their databases after one bad checksum. A first audit then asked of each deletion: what if this happens on all
replicas at once? It passed two deletions that later lost a whole partition, one because "the child has no record" and one because
"the source's node has the child". That is one disk.

The second audit asks: **what proves that a majority still holds the data?** It covers every call of `deletePath`, `deleteTree`,
`truncate`, `deleteRange`, `installSnapshot` and `installDatabase` in the server, and the code that deletes rows in the background. It was
made by reading. Only the rows that name a test or an entry were also run.

## Unsafe, and fixed

| Place | What was lost | Proof now | See |
|---|---|---|---|
| `PartitionState.applyChange` | The child's rows, if an empty child had a record | This disk has the child's first state, or the child has committed an entry | [entry](bugs/split-child-created-empty.md) |
| `StateCopy.writeBatch`, `CatchUp.handleSnapshot` | The child's rows and the unapplied split | The source's child has committed an entry | [entry](bugs/split-skipped-by-state-copy.md) |
| `ReplicaSet.deleteReplica` of a parent | The same, after a repair | The same: the learner needs a copy | `repairDoesNotDeleteAParentWhoseChildIsOnOneDisk` |
| A copy from a damaged database | The same. The first fix read the splits from the replacement, which is empty | The splits are read from the damaged database too | `damagedParentIsNotCopiedWhileItsChildIsOnOneDisk` |
| `ReplicaSet.createChildReplica` | A child's database whose two records were corrupt | It is kept as a damaged one | No test |
| `ReplicaSet.rebuildReplica` | The database, before any copy | Kept until the replacement serves, knows a leader and is flushed | [entry](log-repair.md) |
| `ReplicaSet.createEmptyReplica` | The database of a replica with a corrupt record | The record has a spare. Without both, the database is kept as a damaged one | `DiskFaultTest` |
| `SegmentDirectory.replaySegments` | Every entry after a damaged frame, and the checkpoint | Later entries are stored until the gap is filled, and the database stores its checkpoint | [entry](bugs/damaged-wal-entry-cuts-log.md) |
| `recover --lost-node` | It told the operator to empty the only copies | It refuses while a partition has no reachable replica | [entry](bugs/recovery-overlooks-unreachable-partition.md) |

One deletion was missing: that of a [database without a record](bugs/database-without-record.md).

Correcting a flipped bit from the frame's CRC-32C was rejected. For other damage to a frame of 1 MiB it would find a
wrong correction once in 500 times.

## The data leaves this disk

| Place | Deletes | Proof |
|---|---|---|
| `ReplicaSet.deleteReplica` | A log replica | A committed membership excludes it. A majority of the remaining voters has acknowledged that entry, which takes a complete, flushed state. Or it is a learner that was never added |
| `ReplicaSet.deleteUnrecordedDatabase` | A database without a record | A linearizable read returned a membership without this node |
| `ReplicaSet.deleteFirstState` | A child's first state | The child has a complete state on this disk, or has committed an entry |
| `ReplicaLog.appendEntry` | Conflicting entries | A leader or the best reported log lacks them. It throws at or below the commit index |
| Forced recovery, `deleteSupersededReplica` | What the survivor lacks, children included | None: the operator accepts the loss |
| `PartitionState.skipVersions` | Rows in a surviving child's range | A complete replica of the child has answered, with a later state. That can be one disk, as the survivor is |

## The data stays on this disk, or nobody may read it

| Place | Deletes | Proof |
|---|---|---|
| `SegmentDirectory.reclaimSegmentsBefore`, spare segments | WAL segments | Every log moves its pin only after its database is flushed and its checkpoint is durable |
| `WalSalvage.deleteUnusedFiles` | Salvaged entries | The replica has passed the restart rule, or is deleted |
| `ReplicaLog.installSnapshot` | The whole log | The log is empty, or lacks a committed position that the flushed state covers |
| `ReplicaFiles`, at a start | Leftover databases | A record of the deletion, or the staged child of a split that the parent has not applied |
| `ReplicaFiles.quarantineDatabase` | A corrupt replacement | The database that it replaces is still there |
| `ReplicaFiles.installFirstState`, `deleteReplicaIfEmpty` | An empty database or an unfinished copy | Such a state supports no vote or acknowledgment |
| `FileImport.installDatabase` | The target's database | Only an empty replica imports files, a log replica only without a log and a damaged database |
| `FileImport`, `FileExporter` | A download, and a checkpoint's links | The source's database is untouched |
| `RowPurger` | Rows of a deleted workspace | Only at or below the committed deletion, on the loop that applies writes |
| `BaseTextEraser` | Unused base text | The state machine refuses a delta that uses any of it |
| `StateCopy.markTextLost` | An older text of a document | A newer version has replaced it |
| `BlobDirectory` | Collected blob files | They were marked from flushed rows, and the packed file is durable first. Damaged values are copied as they are |
| `RocksEraser` | Old manifests | Their numbers are below that of the live one |
| `StorageEngine`, `BlobPacker`, `DurableFiles` | Temporary files | Nothing refers to one before its rename. A start removes them only after it has checked the directory's identity and formats |

## Derived data

The log rebuilds any store, so these need no majority. They must only never leave a replica that claims a version without its rows.

| Place | Deletes | Proof |
|---|---|---|
| Store: `ReplicaFiles`, `ReplicaRegistry` | A corrupt or retired replica | The manifest goes first, or the database with one rename. Retirement needs a newer shard table, or a superseded partition |
| Store: `WorkspaceDeleter` | A deleted workspace | In the batch of the applied version |
| Vector: `Journal.flushRows` | Files of released logs | They are listed before the flush that drops their rows |
| Vector: `Journal.recoverBuffer` | Files that no row names | The rows were just opened, so they are the durable ones. A named file that is short or fails its checksum rebuilds the replica |
| Vector: `SegmentStore` | Segment files and tails | The flushed manifest does not name them |
| Vector: `PendingSet` | The table of spilled chunks | It is derived from the pending table |
| Vector: `ExtentMigration` | The tables of format version 1 | The old vectors go with the migration's last batch, and samples are derived from them |
| `CodebookStore`, `KeywordTable`, `DiskDirectory` | Codebooks and postings | They are derived from the replica's own rows |

The audit also found [two copies that skipped the check of a split](bugs/copies-that-skip-the-split-check.md).
