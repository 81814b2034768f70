# A verification that retention overtook succeeded

**Found by:** the backup.

**How it showed:** With a retention of 200 ms, `backup verify` reported 0 intact objects while the newest restore point lacked one.

**Cause:** It dropped the problems of an expired batch, and ended at the manifest that was the newest at its start.

**Fix:** It keeps the problems of objects that the newest manifest has, and otherwise continues at the oldest retained one.

**Test:** `RestoreGuardsSimulationTest.verificationThatRetentionOvertakesNamesAMissingObject`.

**Cost:** None.
