# A damaged later list of keys made every restore fail

**Found by:** the operator's tools.

**How it showed:** A take-over to an intact earlier point stopped the former cluster, and could then never complete.

**Cause:** A restore needs the newest list of keys for its revocations, and read it last.

**Fix:** The documents are restored without any key, and the result says so. Refusing earlier would have left a backup without its cluster unusable, and older keys can be revoked ones. A drill's cluster has the keys already, so its take-over fails before it stops the former cluster.

**Test:** `RestoreGuardsSimulationTest.restoresNoKeyIfItsLaterRevocationsAreUnreadable`.

**Cost:** Such a restore needs new keys.
