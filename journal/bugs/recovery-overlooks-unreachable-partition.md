# `recover --lost-node` overlooked a partition without a reachable replica

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** With all three members of a partition down, the command exited with 0 for each, without `--accept-data-loss`. The nodes
returned with intact disks, halted, and told the operator to empty the only copies.

**Cause.** The survey listed only groups that some node reported, so no answer was taken for no group. The same held when the only reachable
replica was empty, or came from a disk that was older than the lost node's membership.

**Fix.** The survey starts from the directory of the reachable controller replicas, unapplied entries included. A group whose reachable
replicas lack the recorded membership has no majority, and is refused. With `--accept-data-loss`, one without any log is reported as lossy.

That directory can come from a lagging replica, if the calls to the others time out. So the controller's leader also rejects the declaration
while it lists the node in a partition.

**Tests.** `FormerMemberTest.recoveryRefusesAPartitionWithoutACurrentReplica`, `controllerRefusesADeclarationThatHasOverlookedAPartition` and
`recoveryWithConsentReportsAPartitionWithoutAReplicaAsLossy`.

**Cost.** The command waits for one more heartbeat, and reads the directory once more, which takes 2 s if a controller voter is silent.
