# One old disk made the controller recreate a removed membership

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** Two members of a partition were drained, and added again with empty directories. All log nodes restarted, the third member
from an older copy of its disk. The partition served from that copy on its three former nodes: 20 of 20 new documents got 404, a deleted
one returned, and a version was issued twice.

**Cause.** The directory stored members without their position in the partition's log. A new controller leader held them as a guess with
index 0, so the first heartbeat of any replica replaced them. The assignments then made the emptied nodes recreate their removed replicas.
The suspected race of heartbeats in a simultaneous restart is the same bug: it only needs the old disk to report first.

**Fix.** The directory stores the membership's term and index, and `TrackedGroup` ignores every report of an earlier one, a leader's
too. The order of heartbeats no longer matters. A record of the previous release has no position, and yields only to a serving replica.

A second forced recovery could produce a lower position than the first, which the controller would now ignore for good. A forced recovery
therefore reads the directory, and takes a term above the recorded one.

**Test.** `FormerMemberTest.newControllerLeaderKeepsTheMembershipWhenAnOldDiskReportsFirst`.

**Cost.** Controller rows have format 3, and the node protocol has version 3. Rows of version 2 are read as they are.
