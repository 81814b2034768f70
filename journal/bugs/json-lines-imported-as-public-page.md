# A file of restricted records became one public page

**Found by:** an independent tester of the clients (a model).

**How it showed:** `import pages.jsonl.txt` exited with 0 when the file began with an empty line, and stored the whole file as one
page with the readers `["*"]`.

**Cause:** The detection of JSON Lines in a `.txt` file read only the first line, while the parser skips blank lines. Files inside
a directory or archive were not inspected at all.

**Fix:** The detection skips blank lines and byte order marks. The code that makes a page of a file now refuses one that starts
with JSON records, or that has a record with readers outside a code block. That also covers a title line, an array and files in
directories.

**Test:** `ImportFilesTest.textFileOfJsonLinesKeepsItsReadersAfterBlankLines` and `recordsNeverBecomeAPublicPage`.

**Cost:** One more scan of each page. A page that quotes a record with readers needs a code block around it.
