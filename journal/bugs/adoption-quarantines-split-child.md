# An adoption quarantined the only replicas of a split's child

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** A partition kept its majority, and so its ID, on the side of a recovery, and was split there. The operator then continued the old side and adopted those nodes.
The child's workspaces got 503, with their documents from before the cut, and `recover --partition` replaced the child by an empty partition.

**Cause.** An adopted node kept only the partitions of the old side's directory. That kept the parent, whose log had the split, and quarantined the child.

**Fix.** Each log node reports its applied splits to a recovery, and an adopted node also keeps every descendant of a kept partition. A quarantined replica
[now also prevents an empty partition](empty-partition-replaces-surviving-replica.md).

Restoring the child automatically once the controller learns of it was rejected: a restored cluster can later allocate the ID of a quarantined replica to another partition.

**Test.** `CompetingRecoveriesTest.adoptedNodesKeepTheChild*`.

**Cost.** One more field in a recovery's messages, which a node of cluster version 4 leaves empty.
