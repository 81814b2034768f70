# A split without enough disk space was repeated forever, and `compact` never ended

**Found by** [`delete-during-backlog --scale 1`](../full-size-runs.md) on a disk of 24 GB.

**How it showed.** The automatic splits of a text and a vector shard were aborted for low disk space and prepared again a second later, 95 times each in 35 minutes. A compaction waited for 20 minutes for replicas that were always new, until the run was stopped.

**Cause.** The planner checks the free space of each node by itself, but the nodes of a local cluster share one disk, and its four copies filled it. The abort freed the space, and the planner remembers nothing. Any estimate that is too low has that effect.

**Fix.** `SplitBackoff` delays the next attempt by a minute, doubles that up to 16, and logs the cause. Repairs and moves are not delayed. After an operator has made room, the split can wait that long.

**Test.** `SplitBackoffTest`. The run's entry has the repetition on real processes.
