# A text split was aborted while it built postings

**Found by** an independent tester of search (a model).

**Symptom.** In a partition without writes, a split whose postings took longer than `operation.stall_timeout` was aborted and restarted
without end.

**Cause.** The cut-over waits for the postings, but no field of the status changed during their build.

**Fix.** The status has `postings_progress`, which the backfill, the discovery and each indexed document raise. The controller counts its
change as progress, so a build that hangs is still aborted.

**Test.** `KeywordAvailabilitySimulationTest.splitCompletesIfItsPostingsTakeLongerThanTheStallTimeout`. The simulator could not show this
before, because a build took no virtual time.

**Cost.** One field in heartbeats.
