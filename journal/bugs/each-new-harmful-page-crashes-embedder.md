# Each new harmful page crashes the embedder despite its workspace's backoff (open)

- **Found by** a model that read the code, and reproduced in the simulator only.
- **Symptom.** A workspace added a harmful page every 10 s for 10 minutes. At least 40 calls held such a text.
- **Cause.** `CrashBackoff` holds only the chunks of pages that have failed. A new page is sent at once.
- **Not fixed.** Only a call shows that a new page is harmful. Holding all new pages of the workspace would delay its harmless edits by up to 5 minutes, and also those of a
  workspace that was [blamed wrongly](other-nodes-crash-delays-harmless-edits.md). That was not built.
- **Test.** `DegradedEmbedderTest.newPagesOfAWorkspaceWithRecentCrashesCrashTheServerRarely`, expected to fail.
