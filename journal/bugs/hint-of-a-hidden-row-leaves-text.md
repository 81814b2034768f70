# A hint of a hidden row left deleted text on a follower

- **Found by** an independent tester of the log (a model), on real processes.
- **Symptom.** A follower was paused while pages were deleted, and their large workspace was deleted and reopened. It returned by a state copy, and the same IDs were written again during the purge.
  After two successful compactions it still had the deleted text and IDs of 99 or 100 of 200 pages.
- **Cause.** A state copy skips the rows of a deleted workspace, so the follower kept older ones than the leader. It replaced such a row as if it were the leader's, which the hint carried.
  No row referred to its own text and index entry afterwards, so no purge found them.
- **Fix.** A replica reads its own row whenever the hinted row is from before the workspace's deletion. `e4d6857` can have left such texts, so an erasure now also scans the change index
  for entries that no row refers to, and removes them with their texts (`OrphanEraser`).
- **Test.** `HiddenRowTest`. On real processes the tester's script finds no text and no ID.
- **Cost.** An erasure reads the change index once more. A write to a reopened workspace decodes its hint twice.
