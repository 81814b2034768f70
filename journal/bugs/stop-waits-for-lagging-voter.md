# A stopping leader waited for a lagging voter, and stopped without a handover

**Found by** an independent tester (a model), by reading [the fix that caused it](controller-alternates-between-low-disks.md).

**How it showed.** One follower's disk was nearly full, and the other's fsync stalled. On real processes the leader took 4.2 s to stop, and left an election to the others.
An independent tester of the core (a model) got 504s for deletes in four such stops of four.

**Cause.** Every handover preferred the voter with disk space, however far it lagged. A stop makes only one attempt.

**Fix.** A stop takes the most advanced voter, and disk space only breaks a tie. It also ends a running transfer whose target has not caught up.

**Test.** `DiskFaultTest.stoppingLeaderHandsOverAlthoughTheOnlyVoterWithDiskSpaceLags` failed before the fix. The same real stop took 0.4 s after it,
and the tester's script got no 504 in three stops.

**Cost.** A successor with a nearly full disk hands over once more.
