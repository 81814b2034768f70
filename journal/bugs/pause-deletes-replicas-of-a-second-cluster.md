# A pause deletes the log replicas of a second cluster

**Found by** an independent tester of [an earlier fix](former-voters-depose-a-forced-leader.md) (a model), on real processes.

**How it showed.** One of three log nodes was cut off, and an operator declared only one of the others lost there. After the network healed, those two answered 503 "two clusters are running".
The declared one was paused for 4 s. In two runs of two, the other deleted its controller and partition replicas, and the paused one then halted.
The documented steps for keeping their cluster exited with 0, but kept the recovered cluster's data, without an acknowledged write. Without the pause, that write survived.

**Cause.** A replica without a leader asks the other members for reports after 1 s (`ReplicaLifecycle.runMaintenance`). The forced membership is the newest one, and lacks it.
An undeclared node joins a recovered cluster in the same way, and the replica cannot tell a paused peer from one that has halted with the writes on its disk.

**Test.** `CompetingRecoveriesTest.secondClusterKeepsItsWritesAfterItsLogNodesPause` is expected to fail. Both replicas are deleted, and a read returns the replaced page. It passes without the pauses.

**A failed attempt, before timelines and the quarantine fixed it.** A running replica that had a leader within 30 s ignored a membership more than 5,000 terms ahead of its own.

| Check | Result |
|---|---|
| The new test | Passed |
| `FormerVotersTest` | Failed in all 20 cases: former voters with a leader of their own were not deleted |
| The tester's case on real processes, once | No replica was deleted, but the declared node still halted, by a heartbeat response of the recovered controller. The other lost its quorum, `recover --lost-node` exited with 1, and nothing was served |

So a fix must also keep the nodes of the second cluster from following the recovered controller while their own has no leader (`ControllerLink`).
That halt left no file `declared-lost`, so by reading, a restart of the node deletes its replicas too. Its message now says to keep the old data directory.

## The documented steps were also incomplete

Without a pause, the kept cluster's own stores had adopted the forced epoch, and stayed `abandoned_recovery` in three runs of three. Their error and the README said to stop all such nodes and
empty them. With the role `all`, those nodes hold the log that the operator keeps. The error, the README and the manual now say to empty one at a time, while the log has three serving replicas.
On real processes, that kept every page and ended with a clean `verify`, once with the role `all` and once with separate roles.
