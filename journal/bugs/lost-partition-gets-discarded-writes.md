# A lost partition got the writes that a take-over had discarded

**Found by:** the backup.

**How it showed:** After `restore --at --take-over`, and before the new cluster's first full copies, a replaced partition had the former cluster's last state. A resumed restore also listed no revived workspace.

**Cause:** The manifest of a take-over repeats the newest one. A resumed restore took the new cluster's own manifest for the former cluster's last.

**Fix:** That manifest names the restored point, and every reader follows the name. It cannot have that point's chains, because retention deletes objects that a manifest has dropped. A resumed restore searches for the last manifest with the former cluster's chains.

**Test:** `DisasterRecoverySimulationTest.writesThatATakeOverHasDiscardedNeverReturn` and `RestoreGuardsSimulationTest.repeatedTakeOverStillListsTheRevivedWorkspaces`.

**Cost:** A field in the manifest, which 0.2.0 ignores.
