# After a lossy recovery, the stores rebuilt from the lost nodes

- **Found by** an independent tester of the recovery (a model), on real processes.
- **Symptom.** A log node that was cut off declared the other two lost. The store nodes reached it 12 s before those two did. Afterwards all 32 searches were wrong for good, with
  `lag_ms` 0: they lacked pages, returned discarded text, and showed a page to a reader that only a discarded patch had named.
- **Cause.** A replica compared its checkpoint with the discarded versions only when its descriptor changed. It was empty then, after its reset, and went on to fetch those versions
  from a lost node. The next batch of the recovered node moved the checkpoint past them.
- **Fix.** `FeedFollower` treats a source whose applied version is a discarded one as failed, and applies nothing of its batch.
- **Test.** `DiscardedFeedTest`. On real processes, no search was wrong and `verify` found no difference, in two runs of two.
- **Cost.** None is known.
