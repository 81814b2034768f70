# A second return to the former cluster hid its later restore points

**Found by:** the fixes of the backup.

**How it showed:** After two take-overs and two returns, the newest restore point was the one before the first take-over.

**Cause:** [The claim of a recovered cluster](superseded-cluster-starves-backup.md) ran one binary search for the last manifest of its own history, although branches can alternate.

**Fix:** It searches backwards for the start of one timeline at a time.

**Test:** `DisasterRecoverySimulationTest.secondReturnKeepsTheRestorePointsSinceTheFirst`.

**Cost:** None.
