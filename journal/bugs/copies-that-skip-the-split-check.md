# Two kinds of copy skipped the check of a split's child

**Found by** the author of [the deletion audit](../deletion-audit.md) (a model), by reading.

**How it showed.** In the simulator, two sources supplied a state from after a split whose child had committed nothing, which
[can leave the child on one disk](split-skipped-by-state-copy.md). The loss itself needs two further faults, and was not reproduced. Nothing ran on real processes.

| Source | Cause | Fix |
|---|---|---|
| A file copy | It checked the children at the request, and took its checkpoint later | It checks again after the checkpoint |
| A learner that had applied the split | It has no replica of the child, and an absent replica passed the check | A learner serves no copy unless it has a replica of each child |

Refusing to add a learner during a split was the first idea. It is not enough, because a learner that is added later can copy an older state from a follower.

**Test.** `CopyAfterSplitTest`.

**Cost.** A learner of a partition that was ever split is seldom a source. A group of one or two voters is exempt, because its learner can have the only copy.
