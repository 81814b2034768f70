# An imported tombstone removed a later reader

**Found by:** an independent tester of the clients (a model).

**How it showed:** The line was refused as stale, but it still removed a reader that a write had added.

**Cause:** The default readers of a tombstone have no source version, and the restriction used that of the delete.

**Fix:** Those readers count as older than any write's.

**Test:** `BackupTest.importOfATombstoneKeepsReadersThatItsDeleteDidNotSet`.

**Cost:** None.
