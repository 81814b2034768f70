# After an upgrade, a parent's epoch superseded a child that served

**Found by** an independent tester of the operator's tools (a model), on real processes. It was a regression from
[the fix for a missed split](recovery-after-missed-split.md).

**How it showed.** The previous release had recovered a parent from a replica without a split, and the child from another node. The child served its
range. After the upgrade and six store splits in the parent, the child left the status, and its range had the texts from before the split.

**Cause.** Any higher epoch over a child's start key counted as proof that a recovery had undone the split. Such a parent keeps its whole
range, and each change of its shards raises its epoch.

**Fix.** Only a later forced recovery is that proof. The upper 32 bits of an epoch count those (`PartitionEpochs`). The same comparison was wrong in the deletion
of a superseded replica, and in the choice of survivors in a second recovery. The controller also refuses to split a parent at a key of another partition.

**Test.** `RecoveryAfterMissedSplitTest`: `childKeepsItsRangeWhenTheEpochOfAnOverlappingParentPassesItsOwn` and
`secondRecoveryOfAnOverlappingParentLeavesTheChildItsRange`. The refusal of the split has no test.

**Cost.** The upgrade alone no longer ends the 503 of a child that was lost in a recovery by the previous release. That needs another forced recovery of the parent.
An overlapping parent keeps its outdated rows of the child's range until such a recovery, so a compaction does not erase those.
