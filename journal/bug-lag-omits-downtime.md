# `lag_ms` omitted the downtime of the log when clocks were behind

**Found by** a review of the exceptions in `docs/guarantees.md` (a model).

**How it showed.** All log nodes were down for 20 s, and started with clocks 20 s behind. The lag of a change from before was 20 s too low.

**Cause.** Only the new leader's wall clock measured the downtime.

**Fix.** Each backlog report carries the store node's wall clock, and the log time by its monotonic clock. For a minute after such a start, the
leader moves log time forward to the highest of them. One store node that kept running, or has a right clock, is enough.

**Not fixed.** If every log and store node restarts with its clock behind, the cluster sees exactly what a shorter downtime would show, so no
estimate is safe. A fixed surcharge would only move the limit, and overstate every ordinary restart. The lag is also too low until the first report.

**Tests.** `DowntimeLagSimulationTest`, whose `everyNodeRestartsWithItsClockBehind` is expected to fail.

**Cost.** After a restart of a whole partition, a store node whose clock is ahead overstates the age of earlier changes. Reports have two more fields.
