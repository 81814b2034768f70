# A skipped replacement blocked the erasure of its deleted workspace

- **Found by** an independent tester of the stores (a model), by reading. Shown in the simulator only, not on real processes.
- **Symptom.** A store with under half of its minimum free space skipped an edit of a stored page. After the page's workspace was deleted,
  the erasure still failed for lack of space, although the replaced row was gone.
- **Cause.** `FeedFollower` had one flag for all skipped replacements, which only free space reset.
- **Fix.** It keeps the workspaces with such rows, and a workspace's deletion removes its entry. Above 1,024 workspaces the erasure waits for space, as before.
- **Test.** `LowDiskTest.skippedReplacementInADeletedWorkspaceBlocksNoErasure`.
- **Cost.** One row read for each skipped change while the disk lacks space. No format changes.
