# An export omitted the deletions of public pages

**Found by** an independent tester of the clients (a model).

**How it showed.** A public page was deleted without a source version. After another export and `import --overwrite`, which exited with 0, the copy still returned it.

**Cause.** The listing of records had only the tombstones that affect a later write. That suffices for an empty cluster, but not for an earlier copy.

**Fix.** It lists every tombstone.

**Test.** `TransferFaultTest.updatedCopyLosesAPublicPageThatWasDeletedWithoutASourceVersion`.

**Cost.** An export has one more line for each such deletion.
