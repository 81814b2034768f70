# Quarantine instead of deletion

**Problem.** A replica deleted itself when a peer reported a newer membership without it. After a forced recovery, that membership belongs to another history,
and the replica can be [the only copy of acknowledged writes](bugs/pause-deletes-replicas-of-a-second-cluster.md).

| Path that deleted a log or controller database | Now |
|---|---|
| A report shows a removal | Deleted only if that membership continues the replica's log: it is after the commit index, and its term has not jumped |
| A forced parent has taken back the range of a child | Quarantined |
| A database without a record, whose group has other members | Quarantined, since its history is unknown |
| An unassigned replica without log or state, an unfinished replacement of a damaged database, an incomplete child that its parent fills | Deleted: they hold nothing of their own |
| A damaged database whose replacement is complete and flushed | Deleted |
| A start finds a database beside the record of a deletion | Moved instead, if the record names a quarantine |

| Option for the entries in the shared WAL | Result |
|---|---|
| Keep the replica's pin | No segment could be reclaimed again |
| Always read them back from the WAL | Holds the WAL's lock, and so every group's writes, while it reads up to 256 MiB |
| **Flush, and write the entries after the snapshot from the heap** | Chosen. The WAL is read only if the flush fails |

`recover` has no second reader for these files. `quarantine --restore` makes the replica a stored one again, under a new log ID, and the restart rule treats it like any old disk.

A quarantined replica blocks the erasure of every workspace on its node, because its files can hold rows from before any split. `QuarantineTest` crashes the node at each of the first 14 disk operations of the move and of the restore.
