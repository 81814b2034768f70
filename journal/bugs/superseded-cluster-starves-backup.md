# A superseded cluster starved its successor's backup

**Found by:** the operator's tools.

**How it showed:** After a forced recovery, or a return to the former cluster, the superseded side wrote a manifest every 10 s. Each cancelled the current side's full copies, so a restore returned the abandoned state.

**Cause:** A cluster stops writing only at a manifest of another timeline, and only a take-over wrote one before its copies.

**Fix:** Every coordinator first repeats the newest manifest under its own timeline. If that is of a branch that was given up, the claim names the last restore point before the branch.

**Test:** `DisasterRecoverySimulationTest.supersededClusterNeitherInterruptsNorReplacesTheBackupOfItsSuccessor`.

**Cost:** One more manifest after a recovery.
