# A recovery past a lost WAL entry dropped intact conditional writes

**Found by** an independent tester of the log (a model), on real processes. A developer (a model) found the third row, in a test.

| Intact writes after the lost entry | After `recover --accept-data-loss` |
|---|---|
| A put, then a deletion of its workspace with `if_unchanged_since` | The workspace was live |
| A put of a page with 500 readers, then a delete or restriction with `If-Match` | The page was public |
| A put, then a restore with `if_unchanged_since` | The restore was dropped |
| A second delete of a page that never existed, then a put without `readers` | The page had no readers |

**Cause.** The recovery renumbers the writes, and these conditions were compared with the new versions. A large row has no hint with the old one.
In the last case, the delete copied absent readers from its hint as an empty list.

**Fix.** The leader records each condition's result in the entry. The first fix, 681517da, estimated the old versions and
[applied refused deletions](refused-deletions-apply-after-a-recovery.md); that entry has the design, its cost and what stays open. A delete no longer copies absent readers.

**Tests.** In `SalvagedWritesTest`: `conditional*HaveTheirOriginalOutcomes`, `repeatedDeleteLeaves*` and `workspaceDeletionThatAConcurrentWrite*`. The tester's script passes.
