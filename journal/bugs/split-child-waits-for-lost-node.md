# After a pause during a split, one crash left the child without a leader

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** A node was paused during a log split. It resumed and the leader was killed. The parent recovered, and the child's
range got 503 without end, although no node had restarted.

**Cause.** The node passed the split by a state copy, so its child was created empty and treated like a lost disk. The restart
rule then needs every voter's report, or a fence that the one remaining replica cannot commit.

**Fix.** The descriptor stores each split's log index. If that is above the index at which the local parent recovered, or above a
sealed log, any earlier replica of the child would have left a record. With no record, the replica has forgotten nothing, and may
skip one silent voter as a sealed one does (`SplitChildRegistry`).

The same wait had two more triggers, found while writing the tests: a clean stop in place of the pause, and a crash in the split
while the third node is down and fenced. For the second, the child's first snapshot now inherits the parent's fences.

A tester of the fix (a model) found a fourth on real processes: a repair removes the paused node from the parent, which is then deleted
without seeing the split. So the process also remembers each partition's range at its recovery, and a partition that starts inside one is new.

**Test.** `LogSplitFaultTest.childServesAfter…` and `childInheritsTheFenceOfALostNode`. `emptyChildOfAnOldDiskWaitsForEveryVoter`, with the
mutation `split-new-child`, shows that an old disk gets no such exemption.

**Cost.** One field in the descriptor, under version 3 of `log_rows`.
