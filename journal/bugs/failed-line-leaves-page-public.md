# A failed line of an import left its page public

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** A line with `readers` was refused for a null attribute. The next line of that ID had no `readers`, and created a public page.
The exit code was 1.

**Cause:** A line without `readers` keeps the stored ones, which the failed line never set.

**Fix:** Such a line is reported and not written, until a line of that document has `readers` again. A 409 does not count, or a
file that is imported again could not be extended. A line that is not JSON is covered if it still shows its ID, also in single quotes
(`ImportSourceTest.refusesALineThatReliesOnReadersInSingleQuotes`). So is one that was cut before its `readers`
(`ImportFailureTest.refusesALineThatReliesOnOneThatWasTruncated*`). One that was cut before its ID is not, because it names no page.

**Test:** `ImportFailureTest.refusesALineThatReliesOnTheReadersOfAFailedOne`.

**Cost:** The import keeps the IDs of those failed lines in memory.
