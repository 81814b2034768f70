# A take-over after a drill revived revoked keys

**Found by:** the backup.

**How it showed:** A key that was revoked after the drill read and wrote again. Later keys and limits were lost.

**Cause:** A finished partition counted as proof that the keys and limits were restored too.

**Fix:** Until the cluster owns the backup, each run applies the lists. A take-over without `--at` takes them from the former cluster's last manifest, and applies only the limits that changed since the drill.

**Test:** `RestoreGuardsSimulationTest.takeOverAfterADrillAppliesLaterRevocations`.

**Cost:** None.
