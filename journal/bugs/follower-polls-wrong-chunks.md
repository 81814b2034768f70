# After a stall, a follower polled for chunks that its owner would embed much later

**Found by** the author of another fix (a model), when a change of timing made `EmbedderFaultsTest` fail. It was seen in the simulator only.

**Symptom.** During an import, the follower had 512 vectors while its owner had about 1,400. Losing the owner would have embedded the difference again.

**Cause.** Missed pulls move chunks to the end of the queue. A blocked workspace then polls only the first 1,024 of that reordered queue.

**Fix.** Each such poll starts with the chunk that has been resident for longest.

**Test.** `InterruptedImportTest`.

**Cost.** None measured.
