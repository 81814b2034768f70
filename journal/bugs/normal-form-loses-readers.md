# A deleted page lost its readers when imported in another normal form

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** A restricted page was deleted and imported again under its decomposed name. Everybody could read it.

**Cause:** The import's probe could not tell a tombstone from an ID that was never written.

**Fix:** A 412 has `retains_readers` for a tombstone with restricted readers, and the import uses that ID if no form is live.
Choosing the latest tombstone would fail for a user who deletes both forms.

**Test:** `ImportFilesTest.deletedPageKeepsItsReadersInAnotherNormalForm`.

**Cost:** One field in write results and in the API.
