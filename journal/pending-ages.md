# Pending ages after a replica catches up

**Problem.** `delete-during-backlog --scale 1` on three machines of 2 cores reported a `lag_ms` that was 16 s too high, in 715 probes over 12 minutes.
Two vector shards had begun a split 16 s before the embedder stalled. Their targets caught up from the change index, which skips replaced versions,
so each new pending chunk got the age of the copy. Nothing corrected that while the chunks stayed pending.

| Option | Why not, or why |
|---|---|
| The change's own log time | Too late if a skipped version added the chunk, so the lag could be understated |
| The peer's age of the whole workspace | The replica can lack a vector that the peer has, behind chunks that both lack |
| Store the time of earlier text versions in the log | A new row format, and one skipped version is not the limit |
| The peer's age of each chunk, with each pull that misses | Chosen. The pass over the backlog also finds those hidden vectors |

The pass rewrites each such document's pending row once, and delays a cut-over until it ends.
`FollowerBacklogTest.adoptsThePendingAgesOfTheOwnerAfterItHasCaughtUp` fails without it. The scenario's next run was clean, but it also had
[paced imports](import-pacing.md), and we did not check that a split overlapped its stall.

**Limit.** The pass starts when such chunks are a workspace's oldest. If the copy already had a backlog, the source may be gone by then, and the ages stay too old.
