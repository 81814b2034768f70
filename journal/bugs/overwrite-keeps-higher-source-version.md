# `import --overwrite` of equal content kept a higher source version

**Found by:** an independent tester of the clients (a model).

**How it showed:** The import reported the page as unchanged. The feed's next delete got 409, and the page stayed searchable.

**Cause:** `DocumentRestore.checkRestore` looked for a higher source version or another value, but not for a lower version.

**Fix:** An overwriting restore changes the row if it lowers the source version of any field. Entries of releases that replicas evaluate themselves keep the old rule.

**Test:** `RestoreApiTest.overwriteOfEqualContentLowersTheSourceVersions`.

**Cost:** None. The leader decides, and the entry has the outcome, so no format changes.
