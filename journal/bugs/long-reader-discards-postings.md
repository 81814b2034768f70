# One long reader discarded all postings of a replica

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A page of release 0.1.0 had a reader of 40,000 bytes. Keyword searches of its workspace made the replica delete the postings of
all workspaces, 72 times in 40 s.

**Cause.** Lucene refuses a term above 32,766 bytes, and every exception from it counts as damage.

**Fix.** Such a document is indexed without access terms, and searches check its row. A text term above 255 bytes is replaced by its hash,
so no input gives a term that Lucene refuses.

**Test.** `PostingsIndexTest.indexesADocumentWithALongReader`.

**Cost.** One row read for each such document that a search matches.
