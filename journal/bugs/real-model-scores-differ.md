# The scores of a real model differed from the test's reference

**Found by** `RealEmbedderTest`, whose recall cases were expected to fail.

**How it showed.** A score differed from float32 brute force by 0.021, against a limit of 0.01, so recall went unchecked.

**Cause.** The test was wrong. Its model truncates after 128 tokens, so the cluster embeds longer chunks in parts, while the reference was the truncated whole.

**Fix.** The reference is the weighted sum of the parts that the server received. Every score is then within 0.01, and recall at 10 and 50 is 0.990 to 0.991 in all three tiers, for 300 queries.
The cases then reached a further assertion for the first time: only 453 and 555 of 600 searches had used the index, because one round of queries did not warm up every replica. The warm-up now repeats until a whole round uses it.

**Test.** `RealEmbedderTest.recallMatchesBruteForce`.
