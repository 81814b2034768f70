# An older write undid the restriction of a line that `import` could not write

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** `max_chunks` refused a line with source version 5, and `import` restricted its page. A line or a put with version 3 made it public again.

**Cause:** `import` sends its restriction with `if_version`, and such a one stores no source version.

**Fix:** If the line has a source version, `import` then sends the restriction again without the condition.

**Test:** `ImportFailureTest.olderPutUndoesNoRestrictionOfARefusedLine`.

**Cost:** One more operation for each such line, and a tombstone if its page is absent. For a line that only waits, or has `field_sources`, the version is stored only if a reader was removed.
