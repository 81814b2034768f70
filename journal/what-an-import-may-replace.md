# What an import may replace

**Problem.** `import` sent every file and line as the same restore. It did not know whether its input was newer than the cluster, complete, or allowed to be public.
On real processes, an export undid a later edit, restriction and deletion; a failed export restored 11 of 40 pages with exit code 0; a renamed file published
a restricted page; an unchanged file cleared patched attributes; and a heading hid the file's name from keyword search.

The options below were compared by reading, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Is a line from an export, and is the export whole? | A first and a last line, with a count. Programs that read exports must skip them | A field in the first and last record makes equal records differ between exports. Significant whitespace breaks no parser, but is invisible, and editors remove it |
| And in an export of an earlier release? | Its exact field order and spacing. This is the one remaining inference, and a wrong guess is a reported refusal | Treating every line as an export would stop feeds from updating pages |
| Which source version follows `--overwrite`? | The record's | Keeping the highest and letting its replay apply fails for two later writes, because a row has only the latest digest of each field |
| Does the workspace have a restricted page? | A count in the workspace's row, which a failed condition returns. Workspaces of earlier releases have none, and are scanned | Always scanning reads all text, and needs the scope `read`. Matching Notion's IDs or equal texts misses a page that was renamed and edited |
| What does `--reader` set? | Only new pages, unless with `--overwrite` | For all pages, the `--reader '*'` that a new page needs would publish the restricted ones |
| How does a refused line restrict? | The operation `restrict`, which narrows the readers and keeps the source versions | A patch with the line's source version makes the retry conflict. Any patch can show the old text to a new reader |
| Where does the file's name go? | The keyword index takes it from the ID, so stored pages need no import | Appending it changes the documented title |

**Wrong guesses.** We expected less code. `restrict` was to replace the patch after a 409, but it can only narrow, so the patch that sets newer readers stays.
The first `keep_changes` also refused absent documents, which its test showed.

**Compatibility.** Each changed rule depends on a new field of the logged operation, so entries of earlier releases replay as before.

**Later fixes.** A restricted file that was renamed to the path of a public page became public, and an export filled a workspace that a client had deleted and reopened.
Both restores now have `if_unchanged_since` 0, so an equal document passes and any change is refused. Refusing them outright would fail every repeated import.
An export's line without a source version does not restrict a public page, because the publication can be the later change, and its readers would be lost. The report says so, and later lines without readers are refused.

**Limits.** A file that is renamed to the path of another restricted page takes that page's readers. The readers of a line above 32 MiB restrict only if they are within that limit.

**Tests.** `RestoreApiTest`, `BackupTest`, `ImportFilesTest`, `ImportFailureTest`.
