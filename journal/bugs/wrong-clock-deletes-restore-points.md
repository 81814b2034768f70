# A wrong clock deleted and hid restore points

**Found by:** the backup.

**How it showed:** The controller's leader was 8 days ahead for 35 s, and retention deleted all earlier restore points but one. After a jump of one day and its correction, `--at` used the last point before the jump.

**Cause:** The leader's wall clock alone dated and expired restore points, and a manifest's time could never fall.

**Fix:** See [the backup's clock](../backup-clock.md). An age counts only monotonic time, manifests record the steps of the wall clock, and the leader uses the median clock of the log nodes.

**Test:** `BackupClockSimulationTest`.

**Cost:** Time in which no coordinator runs does not age a restore point, so removed content stays longer by that time. Manifests have a new field, which 0.2.0 ignores.
