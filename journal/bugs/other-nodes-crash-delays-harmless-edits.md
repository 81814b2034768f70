# One node's harmful text delayed harmless edits on another node

- **Found by** a model that read the code. It was reproduced in the simulator, and not run on real processes.
- **Symptom.** One node's page crashed an embedder that then answered 500 for 15 s. Some harmless edits of another node waited for 56 s while the
  embedder worked, in each of 4 seeds. No chunk was rejected, and the lag was reported. With 502 they waited for at most 2 s.
- **Cause.** Under traffic, some call is in flight at each crash, and a 500 for it counted against its workspace. Both nodes also resumed their
  suspect chunks after equal delays, so the harmless ones met the next crash.
- **Fix.** A workspace's count grows beyond 1 only through chunks that have failed before. That alone gave 29 s. Each delay also gets up to 1 s of jitter,
  which gave about 2 s in 7 of 8 seeds.
- **Still open.** The eighth seed waited for 29 s. A node cannot tell a chunk that coincides with a crash twice from one that causes it.
- **Tests.** `DegradedEmbedderTest.crashesByAnotherNodeSeldomExtendABackoff`. `crashesByAnotherNodeNeverExtendABackoff` is expected to fail.
- **Cost.** Suspect chunks wait up to 1 s longer. A further harmful batch in a workspace with a recent crash can cause one more crash before it is divided.
