# `lag_ms` omitted the downtime of the log when clocks were behind

**Found by** a review of the exceptions in `docs/guarantees.md` (a model).

**How it showed.** All log nodes were down for 20 s, and started with clocks 20 s behind. The lag of a change from before was 20 s too low.

**Cause.** Only the new leader's wall clock measured the downtime.

**First fix.** Each backlog report carried the store node's wall clock, and the log time by its monotonic clock. For a minute after such a start, the
leader moved log time forward to the highest of them. Real processes under `faketime` showed two gaps. The responses before the first report were 16 s too low. And
an independent tester of client histories (a model) found that an election before that report lost the correction for good.

**Fix.** Each version check also carries the gateway's wall clock, which corrects its own response. Each entry carries the relation of log time to the wall clock
from before the downtime, so any later leader corrects it, at any time. With the log's clocks 20 s behind, 124 of 124 responses of `e4d6857` were too low, and 0 of 258 now.

**No fix is possible if every clock is behind.** Take a downtime of 1 s with right clocks, and one of 1 s plus D with all clocks D behind. Every disk, clock reading and
message is the same in both, so `lag_ms` is too. D has no bound, so no finite value is safe, and a surcharge of over 5 s would break the upper bound at each ordinary restart.

**Tests.** `DowntimeLagSimulationTest`, whose `everyNodeRestartsWithItsClockBehind` was expected to fail.

**Cost.** After a restart of a whole partition, a store or gateway whose clock is ahead overstates the age of earlier changes, once. Reports, version checks and entries have new fields.

## Marking what cannot be known

`lag_is_lower_bound` is true if the partition has ever restarted as a whole, and the oldest unsearchable change is from before the leader's process began to follow
the log in real time. Storing the start of the last downtime in each entry would be exact. This needs no stored field, and errs only toward the mark: it is also set for
a change that is pending across a later restart of the node that now leads. The test that was expected to fail now requires the mark, across three further restarts.

`status` showed a lag of 57 years for a vector replica that was rebuilt from the log, whose pending chunks have the log time 0. No forced recovery is needed: emptying
both replicas shows it. That time now stands for the earliest change that the replica has fetched since it was opened. Responses were already bounded by the workspace's creation.

The new test of a rolling restart found a lag that was 5 ms too low. A new leader added 20 ms for the delay of its last entry, but the commit index can wait 25 ms for
`raft.follower_linger`. The margin now includes that setting.
Another test was then 58 ms short despite the margin of 1.5 s for a report. A margin of 2.5 s overstated other lags by 5.6 s. Giving it to the store's monotonic estimate alone
was a wrong guess, and changed nothing. A trace showed a wall clock reading that was 1.56 s old, because a report was resent for up to 2.5 s. It now expires within the margin.
