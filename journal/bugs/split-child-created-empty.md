# A split deleted the child's rows because an empty child existed

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** One follower was down during a log split, and the other was killed after it had acknowledged the entry. The leader
then lost its disk. Both followers restarted with every document, and deleted those of the child. Its range got 503 without end.

**Cause.** The controller had assigned the child, so after 10 s each follower created an empty replica of it. The parent then
applied the split, took the child's record as proof that the child had its state, and deleted the rows.

**Fix.** The parent stores the child's first state unless the local child knows of a committed entry of its own group. For an
existing replica the state goes to `raft/split/GROUP`, durably, before the parent deletes anything. The child adopts it on its own loop,
or at its next start, unless it has a complete state. This also repairs a disk on which an earlier release left the empty record.

Waiting for the parent without a timeout was rejected. It leaves those disks unrepaired, and a child could not be rebuilt while its
parent waits.

**Test.** `LogSplitFaultTest.parentFillsAChildThatWasCreatedEmpty`, and the mutation `split-fills-empty-child`.

**Cost.** One more checkpoint of hard links when a split is replayed. The format `log_rows` is now 3, with no rewrite.
