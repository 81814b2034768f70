# The analyzer's cache had no bound in bytes

**Found by** an independent tester of the limits (a model), by reading.

**Symptom.** Text could make a static cache, documented at 4 MiB, hold about 60 times as many terms as intended.

**Cause.** Only the number of words and their length were bounded. NFKC expands five squared katakana, which are 15 bytes, to as many as 59
terms.

**Fix.** Words with one term keep the 65,536 slots. Those with up to nine share 4,096, and others are not cached. That is at most 7.3 MiB,
by calculation.

**Test.** `AnalysisTest.cacheRetainsABoundedNumberOfTerms`.

**Cost.** Identifiers and short CJK words miss the cache more often. This was not measured.
