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

**Third fix.** The lost numbers cannot be recovered. Restoring the deletions 30 and 2^40, or 31 and 2^40, leaves equal rows. A new deletion at version 30 and
`If-Match: "30"` are then a late repeat in the first history, and a valid reopening in the second. So one of three promises must go:

| Give up | Consequence |
|---|---|
| A late reopening is refused | A wrong answer, by chance |
| The `version` of `DELETE W` is valid in `min_version` | A client that keeps its highest version would silently stop waiting for its writes |
| **That `version` reopens the workspace** | 410, which names the `deleted_version` that does. Chosen, because it is the only visible one |

It applies only while the `version` is not above the highest number that an earlier release gave the workspace, which the row now keeps. Entries of those releases
replay under the old rule. `LegacyWritesTest.lateReopening*` failed before.
