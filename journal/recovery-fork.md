# Where a forced recovery forks

A replica that continues alone cannot tell which of its last entries were committed. They [may conflict](bugs/forced-recovery-commits-uncommitted-entries.md) with those of a later leader, or may have been acknowledged.

| Option | Result |
|---|---|
| Commit them in place, as before | Versions are issued twice, and a split gets a second child |
| Commit them in place, and only rebuild the stores from the commit index | Search is right, but `If-Match` still passes on other content |
| Discard them | A follower loses acknowledged writes that it has on its disk |
| **Repeat them after the recovery command** | Chosen. The code that repeats the entries after a damaged one already renumbers writes, and survives a crash |

Three additions keep the repeated part short.

- The WAL stored the commit index only at checkpoints and membership changes, so a restarted survivor would have renumbered up to 100,000 entries. Each entry's record now has it, in an existing field.
  An idle leader's tick covers the last write within a second. A separate record would have cost an fsync.
- If the survivor provably has every committed entry, as one of two voters has, nothing is repeated. `RecoveryStep` is also a stored message, so a method of its own says that instead of a field.
- Ticks and a partition's initialization stay in place. The first version repeated the initialization too, and the recovery command then met a partition without a range or an epoch. A test caught that.

A waiting replica used to describe itself to a recovery by its last checkpoint. It now applies its committed entries first, so the recovery sees its current range, epoch and children.

One loss remains. If the survivor has also missed a split whose child survives, a repeated write is kept only in the lowest of the remaining ranges.
