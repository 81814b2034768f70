# A cluster that was taken over accepted limits and workspace restores

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a take-over, the former cluster answered 200 to a limit that the new one never got, and restored a workspace over the data that it kept for a return.

**Cause.** Every administrative route but those of keys was exempt from the check of the timeline.

**Fix.** Limits, reembeddings and workspace restores get 503 there. The status and the repairs remain available.

**Test.** `DisasterRecoverySimulationTest.formerClusterRefusesLimitsAndWorkspaceRestores`.
