# `status` showed a handover as a partition without a leader

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a leader had handed over, `status` could name the critical problem `partition_unavailable`, although the partition served.

**Cause.** The former leader's heartbeat can reach the controller up to 250 ms before its successor's.

**Fix.** If a leader reports that it follows in a higher term, the status keeps its name until the successor reports, for at most 1 s. One that steps down in
its own term has lost its majority, and is shown as missing at once. The planner's view is unchanged.

**Test.** `TopologyChangeTest.handoverOfALeadershipIsNoProblem`.

**Cost.** An election that deposes a leader and then fails is reported 1 s later.
