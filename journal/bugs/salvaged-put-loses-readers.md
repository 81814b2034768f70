# A recovery after a lost WAL entry made a restricted page public

**Found by** an independent tester of the log (a model), in the fix for [a damaged WAL entry](damaged-wal-entry-cuts-log.md).

**How it showed.** The lost entry had created a page for one reader. After `recover --accept-data-loss`, a later edit without `readers` had
created it for `*`. An intact delete with `If-Match` was dropped, because the versions after the gap had changed.

**Cause.** The intact commands were evaluated against rows that they had never met. I had taken that for part of the accepted loss, but an
operator accepts lost writes, not a leak.

**Fix.** Such a command is marked as salvaged. Its hints hold the rows that the leader read, so conditions are checked against those. An operation
that does not set readers gets no reader that its hint lacks, and none if the row was too large for a hint.

**Test.** `SalvagedWritesTest`.

**Limits.** A hint misses a write that was concurrent with its operation. A delta on a base from after the gap is dropped, and so is a write whose
condition names a workspace deletion from after it. A lost workspace deletion does not refuse the later writes. The manual says to send that period's changes again.
