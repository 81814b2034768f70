# A resumed take-over stopped a later owner

**Found by:** the operator's tools.

**How it showed:** A standby was killed before its claim, and another took over. When the first one started again, it stopped that cluster and served an old restore point.

**Cause:** The claim superseded whichever timeline owned the bucket at that time.

**Fix:** The operation first stores the owner's timeline, and fails if another one has become the owner. It uses the field of the record that only a workspace's restore had used, so the format is unchanged.

**Test:** `RestoreGuardsSimulationTest.resumedTakeOverDoesNotStopALaterOwner`.

**Cost:** After a forced recovery of the former cluster during the check, the command must be repeated. A standby that is killed before its first read of the bucket has stored no timeline.
