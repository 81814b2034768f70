# A new title with the hash of the old one was not indexed

**Found by** a developer (a model) who looked for short hashes that serve as identities.

**Symptom.** After a title was replaced by another with the same XXH3-64 hash, the postings lacked the new title. `verify` compares the same
hash. This was shown in a unit test, not on real processes.

**Cause.** The indexer keeps a chunk whose fingerprint is unchanged, and that was a 64-bit hash of input that users choose.

**Fix.** The fingerprint is 128 bits of SHA-256. The term of a document has 128 bits of it too, instead of 96.

**Test.** `PostingsIndexTest.replacesATitleByOneWithTheSameXxh3Hash`.

**Cost.** 8 more bytes for a chunk and 4 for a document, within version 2 of the postings.
