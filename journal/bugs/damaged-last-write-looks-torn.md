# Damage to the last write before a power loss was taken for a torn write

**Found by** the author of [the fix for damaged WAL entries](damaged-wal-entry-cuts-log.md) (a model), who had accepted it to save an fsync.

**How it showed.** In the simulator, two nodes lost power right after an acknowledgment, and that entry was damaged on both. With 9 of 10 seeds the group
did not wait for it. No real power loss was tried.

**Cause.** The manifest, which says how far the WAL is durable, was synced only once a second.

**Fix.** It is synced after each group commit, before any acknowledgment. The two fsyncs cannot run at once: a manifest that is ahead would turn an ordinary
torn write into a wait for an operator.

**Test.** `WalDamageTest.detectsDamageToTheLastWriteBeforeAPowerLoss`.

**Cost.** Each group commit takes two fsyncs in a row instead of one. The median of 600 sequential puts on three nodes was 9.9, 10.0 and 24.3 ms before,
and 10.1, 15.9 and 10.5 ms after, timed alternately. The machine's other load hid the difference, and the builds also differed in other fixes.
