# The repeat of a put got 409 after two reordered restrictions

**Found by:** an independent tester of the core (a model), by reading.

**How it showed:** After put 5, `restrict` 9 and `restrict` 7, the repeat of the put got `stale_source_version` instead of 200. Nothing changed.

**Cause:** The stored readers had the order of the first restriction to arrive, those of the repeat had that of the oldest, and the lists were compared in order.

**Fix:** They are compared as sets.

**Test:** `RestrictionOrderTest.repeatOfAPutIsAcknowledgedAfterReorderedRestrictions`.

**Cost:** None.
