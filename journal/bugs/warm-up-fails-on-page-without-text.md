# A page without text made a start report a disk failure

- **Found by** an independent tester of search (a model).
- **Symptom.** At each start, a text replica with a large workspace closed with "disk failure", and opened again after a second.
- **Cause.** `KeywordWarmUp` reads the text of its candidates. That of a page with only a title has an empty chunk hash, which `TextStore.readChunks` could not parse.
- **Fix.** It returns an empty text for that hash, to every caller.
- **Test.** `TextStoreTest.candidateOfADocumentWithoutTextHasAnEmptyText`.
- **Cost.** None.
