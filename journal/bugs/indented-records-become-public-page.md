# Records in another layout still became one public page

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** The output of `psql`, with a header and a space before each record, was imported as a page that everybody could
read.

**Cause:** The check required a whole record at the start of a line.

**Fix:** Layout no longer matters. A page is refused if it has both `document_id` and `readers` as quoted keys, also with the
escapes of CSV, JSON or HTML. Only code in a Markdown file is exempt, and a fence counts only if it is closed.

**Test:** `ImportFilesTest.recordsInAnyLayoutNeverBecomeAPublicPage`.

**Cost:** A `.txt` file that quotes such a record as an example is refused.
