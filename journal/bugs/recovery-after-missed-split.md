# A forced recovery from a replica that had missed a split

**Found by** an independent tester of the operator's tools (a model), on real processes. The case of a surviving child was that tester's lead.

**How it showed.** A node was down during a log split, and the other two were lost. After `recover --accept-data-loss` the cluster was
healthy and verified, but the child's range got 503 without end. If the child had survived on another node, two partitions held its range.

**Cause.** The recovered parent had its whole range again. The routers, the directory and the stores assumed that a partition never goes
away, and the recovery did not look for children.

**Fix.**

| Child | Now |
|---|---|
| Has a complete, reachable replica | The recovery command names it, and the parent gives up its range (`MissedSplits`). A range that is left beyond it becomes a new child |
| Is lost | The parent's epoch rises by 2^32. `PartitionIndex`, in the routers and the controller, drops a partition whose start key one with a higher epoch holds. Its store replicas retire |
| Returns later | It is unassigned, and deletes itself after a linearizable read of the parent, as the parent's former voters do |
| Has only an empty replica | That is deleted after 30 s without an assignment |

The controller's recovery also skips a million IDs, because it could give a new child the ID of a lost one.

**Test.** `RecoveryAfterMissedSplitTest`.

**Cost.** The shards of the range that returns to the parent, and those that a surviving child's boundary divides, are rebuilt and embedded again.
