# A lost child kept the range of a recovered one

**Found by** an independent tester of the last fixes (a model), in two of two runs on real processes.

**How it showed.** A node missed a split and was recovered with loss, and its partition split again. Then that node was lost, and one with the first split was
recovered. `recover` exited with 0, but the second child's range stayed at 503. Repeating the command and restarting the gateway did not end that.

**Cause.** `RecoveryCommands.createCommand` took the first child for superseded by the cached location of the second, which had no surviving replica.
So it kept its recovery count, and routers preferred the lost child. This was the remainder of [an earlier fix](recovery-repeats-a-missed-recovery.md).

**Fix.** A cached owner no longer counts if it has no reachable replica, and the reachable controller replicas have a directory without it.

**Rejected.** Ignoring an owner once all of its members are declared lost depends on the order of the commands, because the first one already forces the child.

**A second bug,** a tester's lead. Both recoveries skipped a million IDs from almost the same counter, so later splits got the IDs of lost children that routers
still cached. The simulator showed the reuse, but no wrong answer from it. A controller replica that continues alone now allocates above its wall clock.

**Tests.** `RecoveryAfterMissedSplitTest`: `childThatASecondRecoveryBringsBackReplacesALostChild` and `splitsAfterASecondRecoveryReuseNoIdOfTheFirst` failed before
the fixes. On real processes the range took no put before them, and does after them.

**Cost.** IDs have 13 digits after a forced recovery of the controller. If the unknown child was only unreachable, it is deleted when it returns.
