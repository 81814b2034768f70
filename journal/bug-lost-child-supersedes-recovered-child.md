# A lost child keeps the range of a recovered one

**Open. Found by** an independent tester of the last fixes (a model), in two of two runs on real processes.

**How it showed.** A node missed a split and was recovered with loss, and its partition split again. Then that node was lost, and one with the first split was
recovered. `recover` exited with 0, but the second child's range stayed at 503. Repeating the command and restarting the gateway did not end that.

**Cause,** by reading. `RecoveryCommands.createCommand` takes the first child for superseded by the cached location of the second, which has no surviving replica.
So it keeps its recovery count, and routers prefer the lost child. This is the remainder of [an earlier fix](bug-recovery-repeats-a-missed-recovery.md).

**No fix was tried.** A cached owner could stop counting once all of its members are declared lost. If it is only unreachable, that would hide its acknowledged
writes, and there was no time to have such a change tested independently.

**Test.** `RecoveryAfterMissedSplitTest.childThatASecondRecoveryBringsBackReplacesALostChild` is expected to fail. Its put times out.
