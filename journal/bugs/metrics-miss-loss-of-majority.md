# The metrics showed no outage after the loss of a majority

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** With two of three nodes killed, every request got 503. The survivor reported no leaderless partition and `worthwise_node_ready` 1, and the first critical alert began with "Requests continue".

**Cause.** Only the controller's leader counted leaderless partitions, and every other node exported 0. The count also left out a partition that had never reported to that leader. A replica that had once caught up counted as serving for good.

**Fix.** A node that reaches no controller exports the partitions whose majority is silent, as part of the [list of problems](../one-list-of-problems.md), and puts them into the 503 of a status request. `/readyz/replicas` is 503 while the node is cut off. The alert for a missing controller and the console no longer claim that requests work.

**Test.** `OutageTest.lostMajorityIsAnOutageOfThePartitions`, which evaluates the rules with promtool, and `ConsoleTest.explainsAControllerWithoutMajority`.

**Cost.** None. The pings already existed.
