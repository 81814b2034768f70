# A state copy passed a split and deleted the child's rows

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** One follower was paused during a log split, and the other was killed in it. Both returned behind the leader's
log and copied the parent's state, which deleted the child's rows. The leader lost its disk before either had copied the child.

**Cause.** The split was committed on a majority of the parent, but only a replica that applies the entry creates the child. A
copy discarded the entry and the rows on the assumption that the source's node had the child, which is one disk.

**Fix.** `SplitHandover`: a source refuses copies of rows and files until its replica of the child has committed an entry. Only
replicas with a complete, flushed state acknowledge entries, so that proves a majority. Until then the parent cannot commit without
the follower that has the entry, so that follower never falls behind the log.

| Rejected | Why |
|---|---|
| Keep the foreign rows until the local child is complete | Acknowledged writes can be in the unapplied entries that the copy discards |
| Apply the local log through the split before a copy | A repair can replace that follower while it is down, and it then deletes the whole parent. `repairDoesNotDeleteAParentWhoseChildIsOnOneDisk` shows this third path |

**Test.** `LogSplitFaultTest.stateCopyDoesNotPassASplitWhoseChildIsOnOneDisk`, and the mutation `split-holds-state-copy`.

**Cost.** Availability: with one follower behind the log and the other failing inside the split, the parent waits until the child
is copied or that follower returns. It used to serve after its own, shorter copy.
