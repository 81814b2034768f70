# A log node halted at every start, or hung, on missing or unreadable files

**Found by** independent testers of the log and of the storage (models).

| Fault | How it showed | Cause | Fix |
|---|---|---|---|
| A database lacks `CURRENT` | Exit status 70 at every start, with "Column family not found" | RocksDB started an empty database over the files. Opening that as a damaged one failed with a status that counted as an I/O error | Table files without a manifest are corruption before RocksDB sees them. A missing table is too, for directories that are already in that state |
| A read fails with `EIO` | The node halted | Only a bad checksum counted as corruption | A failed read counts as well, so the replica is rebuilt. In the WAL, an unreadable block reads as zeros, which is [damage](damaged-wal-entry-cuts-log.md) |
| The manifests of a single node lose their end | Neither ready nor exited | The state was behind the log's checkpoint, and the replica asked itself for a copy without end | After 30 failures in a row, a copy's status names the cause. The only replica of a partition logs it. That of the controller halts the node, since nothing serves without it |

## Tests

`RocksManifestTest.missingCurrentFileIsCorruptAndChangesNoFile`, `RocksManifestTest.missingTableAndFailedReadAreCorrupt`, `WalReadsTest` and
`DiskFaultTest.onlyReplicaNamesItsLostDatabase`.

## Cost

A transient read error now rebuilds a replica instead of restarting the node. A failed write or fsync still halts it.
