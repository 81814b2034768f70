# A part with more tokens than estimated is truncated (open)

- **Found by** a model that read the code.
- **Symptom.** A server that truncates silently ignores the last tokens of such a part. Keyword search still finds them.
- **Cause.** A node has no tokenizer, so `TokenEstimator` decides which chunks are divided.
- **Measured** with the tokenizer of e5-small-v2 and a limit of 128, on the Linux documentation in English, Italian, Chinese, Japanese and Korean: 8 of 39,865 parts were too long, and lost 39 of 2.4 million tokens.
- **Not chosen.** The only safe bound is one token for each byte. The two English sections have parts of 62 tokens on average, which it would divide further. Testing each part with another ending doubles the embedder's work.
  A server that refuses long inputs has no such loss.
- **Designed, not built.** Only the parts that would exceed the limit at two letters for each token need that test, and a truncated one would lower the node's limit, so that the hourly check can still repeat the division.
  By estimate that is half of the parts with a limit of 256 tokens.
- **Test.** `TruncationCheckingEmbedderTest.refusesATextWithMoreTokensThanEstimated`, expected to fail.
