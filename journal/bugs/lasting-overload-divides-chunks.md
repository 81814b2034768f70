# A lasting overload with status 500 left chunks with inexact vectors (partly fixed)

- **Found by** a model, as the remainder of [an earlier fix](overloaded-embedder-divides-chunks.md).
- **Symptom.** On three real nodes, the embedder accepted a page of 1,600 bytes and then answered 500 to inputs above 400 bytes for 3 minutes. Of 23 chunks, 20 were
  embedded in parts. With the fix none was, and a real length limit still divided a chunk after 122 s.
- **Cause.** Some servers report their length limit with a bare 500, so 2 minutes of failed long probes counted as one, whatever the server had accepted before.
- **Fix.** The scheduler keeps the size of the longest probe that an accepted input covers. Before it assumes a limit, it sends a control probe of at most that size.
  If that fails too, the chunk waits and the node logs the cause. The size counts words and characters, not bytes, because a probe has more tokens than prose of its size.
- **Still open.** Chunks are divided after 30 minutes, and after 2 if the control probe succeeds or is omitted, as after the node's restart or for text without spaces.
  The probe has 4 bytes for each accepted word, less 64: about 65% of the bytes of English prose and 25% of Russian. An independent tester (a model) showed the gap on a real node that had
  accepted about 1,300 bytes. After 170 s of status 500 above 950 bytes, 21 of 62 English chunks were inexact, as before the fix. Above 600 bytes, 40 of 60 Russian chunks were.
  Until it recovers, such a server answers exactly as one with a limit. A full fix must record divided chunks, embed them again and replace their vectors on every replica. That was not built.
- **Failed attempt.** The control probe was padded with ` information` instead of ` the`, to reach the accepted input's characters without exceeding its words. In the simulator that
  fixed the English case. Russian text under a threshold of 950 bytes was still divided. With a real token limit and two tokens for that word, the probe exceeded the limit, so the node assumed
  overload and an oversized chunk was still pending after 150 s. The node does not know the tokenizer, and a probe must not resend a user's text. The change was discarded.
- **Tests.** `DegradedEmbedderTest.status500ForALengthThatWasAccepted*`, `loweredLengthLimit*` and `acceptedTextAtTheLengthLimit*`. `lastingOverload*` is expected to fail.
- **Cost.** If such a server's limit is lowered while the node runs, long chunks lag once for about 30 minutes instead of 2. The words of one input are counted for each call.
