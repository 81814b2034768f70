# Closed replicas stayed on the heap until a node ran out of it

**Found by** the first run of `delete-during-backlog --scale 1` [with this version](../full-size-runs.md).

**How it showed.** A vector node with a heap of 512 MiB ended with `OutOfMemoryError` after 27 minutes. The eleven nodes shared a nearly full disk, so a split had been aborted and planned again about 30 times.
The other vector node had 67 instances of `StoreReplica` for its 8 replicas, and 270 MB of byte arrays, mostly the write buffers of closed databases, which no budget counts any more.

**Cause.** The loops of all replicas share one timer, and closing a loop did not cancel its timers. The next scrub, up to 24 hours away, kept the whole replica reachable. Every move, split and rebuild leaked in that way, also in release 0.2.0.

**Fix.** `PooledEventLoop` cancels its scheduled tasks when it closes, as its interface says. That costs one insertion into a set for each timer.

**Test.** `PooledEventLoopTest.closedLoopReleasesItsScheduledTasks`. [The run's entry](../full-size-runs.md) has the repetition on real processes.
