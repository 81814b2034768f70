# A node whose long embedder calls fail keeps its shards (open)

- **Found by** a model that read the code, and reproduced in the simulator only.
- **Symptom.** Every call above 400 bytes failed on the owner's node. A longer chunk was still pending after 10 minutes, although the peer's calls worked.
- **Cause.** A node hands over after 30 s without any successful call, and its short probes succeed.
- **Not fixed.** The node cannot tell this from a shared server that sheds long inputs. If it stepped down then, every node would, and short chunks would wait too.
  A fix needs the peer to try the chunk while the owner still embeds, which the pull protocol cannot request. That was not built.
- **Test.** `DegradedEmbedderTest.followerEmbedsWhileOnlyLongCallsOfTheOwnerFail`, expected to fail.
