# One file became two pages under two Unicode forms of its name

**Found by:** an independent tester (a model).

**How it showed:** `café.md` was imported with a composed name, and after an edit on macOS with a decomposed one. The outdated
page stayed searchable.

**Cause:** The ID is the path, and IDs are compared as bytes.

**Fix:** For a path that has other normal forms, the import asks which of those IDs is live, and updates that document. If several
are, it names the others. Always composing the ID would have made a second page of each decomposed one that an earlier release
stored, and without its readers. The directory part and the file name are each tried in NFC and NFD, so a stored ID that mixes
forms within one of these is found only by the same path.

**Test:** `ImportFilesTest.nameInAnotherNormalFormUpdatesTheStoredPage` and `pageThatIsStoredInTwoNormalFormsIsReported`.

**Cost:** One more request for a batch with such names.
