# Common inputs gave wrong titles, duplicate pages or a refusal

**Found by:** an independent tester of real inputs (a model).

**How it showed:** A leading `## Heading` and TOML front matter gave the file's name as the title. A second export of Notion duplicated every page. `restore --at` refused `+0900`, a decimal comma and a space.

**Cause:** Each parser knew one form, and the root directory `Export-UUID` was part of the ID.

**Fix:** They take these forms. That directory is left out of the ID, unless a stored page already has the ID with it.

**Test:** `ImportSourceTest.findsTitle` and `omitsTheRootDirectoryOfANotionExport`, and `RestoreTimeTest`.

**Cost:** One more probe for each page of such an export.
