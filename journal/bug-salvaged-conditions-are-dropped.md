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

**Fix.** A row that a salvaged command writes records a lower bound of its original version: the highest version that a hint has shown, plus the changes since. A condition
between that bound and its own command's hint version names the row. A workspace's deletion must also equal its hint. The hint alone would have let a deletion
that a concurrent put had overtaken delete the workspace.

**Limits,** by reading. The bound is too low while every command since the gap overlapped another, or after a dropped write. A refused write whose condition is just below
the right version can then apply. It is too high once a write applies that at first changed nothing, and these conditional writes can then be dropped as before.

**Tests.** In `SalvagedWritesTest`: `conditional*HaveTheirOriginalOutcomes`, `repeatedDeleteLeaves*` and `workspaceDeletionThatAConcurrentWrite*`. The tester's script passes.

**Cost.** One more field in the rows that such a recovery writes.
