# Postings of a crashed first build were never erased

**Found by** an independent tester of storage (a model).

**Symptom.** A text node was killed during its first keyword build. The workspace was deleted and `compact` succeeded, but its
words, readers and document IDs stayed in `data/keyword`.

**Cause.** Segments are written at once, and the row that says that the replica has postings is durable only after a flush. Without
that row, nothing opened the directory.

**Fix.** Opening a text replica deletes the directory unless the rows record a commit. The stored progress is that of the recorded
commit, so the build repeats nothing that it would have kept. This also removes what an earlier release left. It has no other cost.

**Test.** `RestartFaultTest.erasureLeavesNoSegmentOfAFirstKeywordBuildThatCrashedBeforeAFlush`.
