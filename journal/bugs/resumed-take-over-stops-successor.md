# A resumed take-over stopped a later owner

**Found by:** the operator's tools.

**How it showed:** A standby was killed before its claim, and another took over. When the first one started again, it stopped that cluster and served an old restore point.

**Cause:** The claim superseded whichever timeline owned the bucket at that time.

**Fix:** The operation first stores the owner's timeline, and fails if another one has become the owner. It uses the field of the record that only a workspace's restore had used, so the format is unchanged.

**Test:** `RestoreGuardsSimulationTest.resumedTakeOverDoesNotStopALaterOwner`.

**Cost:** After a forced recovery of the former cluster during the check, the command must be repeated. So must it if the operation is interrupted before it has stored the timeline. A first version let that case continue, and the tester's script hit it.
