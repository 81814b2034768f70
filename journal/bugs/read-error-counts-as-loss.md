# A temporary read error removed intact pages from search

**Found by** an independent tester of the log (a model). It was a regression of [the rebuild after read errors](log-node-halts-on-unreadable-files.md).

**How it showed.** A single node's blob files gave `EIO` for 10 s. Afterwards `GET` returned all 100 pages, but a search found 87, and none in a second run.

**Cause.** A read error was indistinguishable from a bad checksum. The text replica was deleted at the first one, and the log marked the texts as lost.
Rows and WAL records had the same flaw.

**Fix.** `DiskException.isReadError` separates the two. Another copy still replaces unreadable data, but a member with a read error has not answered, so
nothing is marked as lost. A store is rebuilt at the third error again. A single node exits on a read error of its WAL instead of cutting it.

**Tests.** `DamagedRowRepairTest.readErrorLosesNeitherTheRowNorItsSourceVersions` and `WalReadsTest.readErrorIsThrownOnANodeWithoutPeers`.

**Cost.** A permanent bad sector in the only copy now gives 503, for the page if it holds a text and for the partition if it holds rows. In a single
node's WAL it prevents the start.

Read errors on the WALs of all members were [a further bug](temporary-read-error-cuts-wal.md).
