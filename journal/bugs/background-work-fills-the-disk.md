# Background work filled the disk, and the nodes could not start again

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** With 15% of each disk free, `compact`, a workspace deletion or the erasure timer halted two of three nodes. They then
failed at every start with `No space left on device`. The runbook for a low disk advises `compact`.

**Cause.** Those three merged all segments of a vector replica without the check for space that other merges had. The merge wrote
until the disk was full, which failed the next write of the log. Its partial file stayed, and only a replica that opens deletes it,
after the log's databases have failed to open. The same mistake was in keyword merges, rewrites of blob files, RocksDB compactions,
copies and migrations, and in the feed of a store node, whose free space no log leader checks. The existing check also ignored concurrent merges.

**Fix.**

- `DiskSpace` admits all such work, by the rules in [the package comment](../../server/runtime/src/main/java/com/worthwise/runtime/disk/package-info.java). A refusal is no
  disk failure: the replica keeps serving, the work is retried, and `compact` names the cause.
- A vector merge also checks the space as it writes, because its estimate can be low, and deletes its output when it fails.
- RocksDB's `SstFileManager` postpones compactions. Its limit also fails flushes, so the limit includes a huge buffer that only compactions must keep free.
- A start on a nearly full disk releases a reserve file, for a disk that another program has filled.

**Wrong guess.** The first version looked only at the free space. On real processes that were killed and restarted on full disks, the stores caught up
into memory, and their flushes then took the log's last space. Unflushed bytes now count as used, and a store postpones a flush that does not fit. Leaving it to each eraser to
ignore a refusal was wrong too: the controller's eraser did not, and halted all three nodes in such a run. `RaftGroup.reportDiskFailure` now ignores it.

**Tests.** `LowDiskCompactionTest`, `MergeSpaceTest`, `CompactionLimitTest`, `LowDiskTest`, `ReserveFileTest`,
`DiskFaultTest.keepsRunningAfterBackgroundWorkWasRefusedSpace`.

**Cost.** Up to 32 MiB for each node. A replica that does not fit into the free space is not erased until there is more, even past
`erasure.max_delay`; `worthwise_erasure_overdue_seconds` shows that. RocksDB judges a compaction by its input, and stalls the writes of a table that
accumulates 50 uncompacted files. No format changes.
