# Two nearly full disks passed the controller between them

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** Two of three log nodes had 400 MiB free. The controller's leader changed every 10 s, and a dead store node was not repaired in 150 s.

**Cause.** A handover chose its target by the log position alone, and a new leader counts `repair.delay` from its election.

**Fix.** It prefers a responsive voter whose disk is not nearly full.

**Test.** `DiskFaultTest.leadershipMovesToTheOnlyVoterWhoseDiskHasSpace` failed before the fix. The tester's script passes on real processes after it.

**Cost.** Such a handover can choose a voter that is further behind, and waits until that has caught up.
