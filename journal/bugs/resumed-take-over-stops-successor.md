# A resumed take-over stopped a cluster that was in use

**Found by:** the operator's tools, and a second one.

**How it showed:** A standby was killed before its claim. When it started again, it stopped the cluster that had taken over meanwhile, or the production cluster that the operator had kept, and served an old restore point.

**Cause:** The claim superseded whichever timeline owned the bucket at that time.

**Fix:** The operation first stores the newest manifest's sequence. If it resumes before its claim, it fails unless the bucket is unchanged. A first fix stored the owner's timeline, which missed the kept cluster, and let an operation without that record continue. The record's format is unchanged.

**Test:** `RestoreGuardsSimulationTest.resumedTakeOverDoesNotStopALaterOwner` and `takeOverResumesBeforeItsClaimOnlyIfTheFormerClusterIsSilent`.

**Cost:** While the former cluster runs, the command must be repeated if the new controller's leader changes before the claim.
