# After an election, a lagging replica's report hid the backlog

**Found by** a review of the code (a model), and then reproduced in a unit test.

**How it showed.** A new leader inherited 80 pending chunks. A replica that was far behind reported none, and the count became 0. The current
replica's report of 80 was then ignored, so puts would have passed their bound.

**Cause.** The first report always won. A later one was compared with that report plus the puts since, of which the leader knows only its own.

**Fix.** A report from before the summary's version does not lower its count. While the best report is from before the election, any further one replaces it.

**Test.** `InheritedBacklogTest`.

**Cost.** The inherited count can refuse puts until some replica has reached the summary's version.
