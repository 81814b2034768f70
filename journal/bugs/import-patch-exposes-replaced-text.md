# The readers of a refused import line exposed a replaced text, or were still dropped

**Found by** an independent tester of the clients (a model), and in part by a developer (a model) who checked
[the earlier fix](import-drops-readers-of-a-stale-line.md). The first and the last case were regressions of that fix.

**How it showed,** on real processes without a fault. The last case showed in a system test.

| Input | Effect | Cause |
|---|---|---|
| Stored: put 1 for `ann`, patch 3 of the title. Line 2 redacts the text and adds `guest` | `guest` found the old text | The 409 was due to the title, and the patch changed only the readers |
| An exported page that a patch had restricted | It stayed public | A record with `field_sources` was patched with source version 0 |
| A line with `readers` and the source version of the stored text | A later line was public | Its conflict was taken for newer readers |
| An invalid line with `readers`, then an older line with `readers` | A later line was public | Any line with `readers` cleared the entry of the invalid one |
| A stale line with `readers` on a tombstone | A later import or put was public | A tombstone takes no patch |
| As the first, and the feed then delivers put 2 | That put got 409, so its text was lost | The patch had used its source version |

**Fix.** A live line without `field_sources` equals one put, so the import replays that put. Any other line is patched with the source version of
its readers, but only after a probe has shown that the stored text is at least as new as the line's text, title and attributes. If the readers cannot be applied, the report says
so, and later lines without `readers` are refused. Only a line whose source version is at least as high ends that.

A second tester (a model) broke the first probe on real processes. It checked only the text, so the patch exposed a replaced title, and it took a conflict with
another field for a newer text. Now only `stale_source_version` of both the restore and the probe allows the patch. `exportedReadersNeverRead*` tests that.

**Limit.** An exported line with `field_sources` still sets no readers on a tombstone, on older content beside a newer field, or after a conflict. The document is
then unchanged and the line is reported, as for any refused restore.

**Tests.** In `ImportFailureTest`: `readersOfARefusedLineNeverRead*`, `exportedReadersReplace*`, `refusesALineThatReliesOnTheReadersOfAConflictingOne`,
`olderReadersDoNotReplace*`, `tombstoneKeepsTheReaders*` and `refusedLineDoesNotBlock*`. Two earlier tests expected a patch. They now give their line
`field_sources`, and keep their assertions.

**Cost.** The text of a refused line with restricted readers is sent twice, and can replace an older text although the line is reported.
