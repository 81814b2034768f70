# A lasting overload with status 500 left chunks with inexact vectors (partly fixed)

- **Found by** a model, as the remainder of [an earlier fix](bug-overloaded-embedder-divides-chunks.md).
- **Symptom.** On three real nodes, the embedder accepted a page of 1,600 bytes and then answered 500 to inputs above 400 bytes for 3 minutes. Of 23 chunks, 20 were
  embedded in parts. With the fix none was, and a real length limit still divided a chunk after 122 s.
- **Cause.** Some servers report their length limit with a bare 500, so 2 minutes of failed long probes counted as one, whatever the server had accepted before.
- **Fix.** The scheduler keeps the size of the longest probe that an accepted input covers. Before it assumes a limit, it sends a control probe of at most that size.
  If that fails too, the chunk waits and the node logs the cause. The size counts words and characters, not bytes, because a probe has more tokens than prose of its size.
- **Still open.** Chunks are divided after 30 minutes, and after 2 if no accepted input covers a failing size, as after the node's restart or for text without spaces.
  Until it recovers, such a server answers exactly as one with a limit. A full fix must record divided chunks, embed them again and replace their vectors on every replica. That was not built.
- **Tests.** `DegradedEmbedderTest.status500ForALengthThatWasAccepted*`, `loweredLengthLimit*` and `acceptedTextAtTheLengthLimit*`. `lastingOverload*` is expected to fail.
- **Cost.** If such a server's limit is lowered while the node runs, long chunks lag once for about 30 minutes instead of 2. The words of one input are counted for each call.
