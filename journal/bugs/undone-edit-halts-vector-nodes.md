# An undone edit halted both vector nodes

**Found by** an independent tester of search (a model), on real processes.

**Symptom.** A page of a workspace with an index was edited, and changed back while the embedder stalled. After a restart, a segment
merge and an index rebuild, both vector nodes halted with `the rebuild left entryCount=1`.

**Cause.** Only a document's newest header decides which vectors of older segments are live. When a chunk returns, its earlier vector
is readable again, although the chunk is pending. The index load took that vector. A merge that saw only the intermediate header
dropped it, and the rebuild found an entry without a vector. Any exception in a task of a store then halted the node.

**Fix.**

- A load skips the vectors of pending and rejected chunks, and a change removes the entries of the chunks that it makes pending. The index
  holds only vectors that no merge can drop.
- The check remains. An exception in an index now discards only that index: it is logged, searches scan the extents, and the
  index is built again without its stored codebook.
- An exception in any other task of a store replica, merges included, closes that replica, which reopens at its last flush.
  The simulator still fails a test on such an exception, so that this recovery hides nothing from the tests.

**Rejected.** Making every header end older vectors would remove the early vector itself. But a header whose chunks are all pending
would then be empty, and `e4d6857` drops empty headers, so it needs a new format. The early vector is the right vector of a current chunk, so scans may use it.

**Tests.** `IndexConsistencyTest.rebuildSucceedsAfterAMergeDropsTheEarlierVectorOfAnUndoneEdit`,
`IndexConsistencyTest.inconsistentIndexIsReportedAndReloadedWhileSearchesScan`, `ReplicaDefectTest`.

**Cost.** Each step of an index load opens two more cursors. No format changes.
