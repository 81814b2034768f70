# The load of a vector index reported no progress

- **Found by** a model that read the code.
- **Symptom.** A vector split of an idle workspace was aborted if its index took longer than `operation.stall_timeout` to train and load.
  On one real process with 200,000 chunks and a timeout of 2 s, the split was aborted 11 times in 90 s. With the fix it took 13 s, without
  an abort. That was one run each. The default timeout of 5 minutes was not run.
- **Cause.** The cut-over waits for that index, and no field that `TrackedNode.hasProgressed` compares changed meanwhile.
- **Fix.** Until its large indexes are loaded, a replica reports the steps of its node's loads as `postings_progress`. The loads of other
  replicas count, because they share one queue.
- **Test.** `IndexLoadProgressTest`.
- **Cost.** Other loads on the node can delay the detection of a hung one. No format changes.
