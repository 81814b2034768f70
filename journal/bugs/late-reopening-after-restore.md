# A late reopening can undo a later deletion of a restored workspace

**Found by** an independent tester of the tools (a model), on real processes, from a lead.

**How it showed.** After a restored deletion, two further ones got `deleted_version` 39 and 40, and each was reopened. A third had the partition's version 39.
A repeat of the first reopening, with `If-Match: "39"`, then got 200. The workspace is empty, but accepts writes again.

**Cause.** [`If-Match` accepts both versions of a deletion](deletion-after-restore-reuses-version.md), and a deletion skipped only the latest `deleted_version`. The two must be exactly equal.

**Fix.** The `deleted_version`s after a restored one are consecutive. A deletion whose version would be among the latest 1,000 of them skips past them all.

| Rejected by reading | Why |
|---|---|
| Accept only `deleted_version` | The `version` that `DELETE W` returns would no longer reopen the workspace, as the API promises |
| Skip any distance | A backup chooses the number, and could exhaust the partition's versions |
| Store their range | It changes the row, and a second restore makes the range as large as it likes |

**Test.** `WriteSimulationTest.lateReopeningKeeps*`. On real processes the repeat now gets 410. `reopeningThatIsOverAThousand*` showed what remained.

**Second fix.** The row stores the ranges of `deleted_version`s that the partition has not reached, and a deletion skips them. Each number in a range took a real deletion, so a backup
cannot force a long skip. This also covers the first of two restored deletions. Beyond 64 ranges, a restored deletion gets the next consecutive number instead of its own.
Rows of earlier releases have no ranges, and keep the first fix. Such a row has lost its earlier numbers, so only refusing the `version` of `DELETE W`, or an unbounded skip, would close the rest.
`LegacyWritesTest.lateReopening*` shows it, and is expected to fail.
