# `import` lost pages of an archive of archives

**Found by:** an independent tester of the clients (a model).

**How it showed:** Two inner archives each had a `README.md`: the import reported 2 applied and stored one. A bad checksum of one
inner archive skipped all later ones.

**Cause:** Nothing detected a repeated path, and the error of a part was caught outside the loop over the parts.

**Fix:** A second file with the same path and another text is reported with both locations, and the first is stored. The parts
still share one set of IDs, because that is how a large export is divided, and other IDs would duplicate the pages of earlier
imports. A damaged part is named and fails alone.

**Test:** `ImportFilesTest.pathThatTwoInnerArchivesHaveIsReported` and `damagedInnerArchiveFailsAlone`.

**Cost:** The import keeps the path and a hash of each page file in memory.
