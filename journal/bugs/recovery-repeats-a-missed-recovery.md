# A forced recovery repeated the versions and the epoch of one that it had missed

**Found by** an independent tester of the operator's tools (a model), on real processes. Only the titles of the reports were kept ("first lossy recovery
reuses versions", "forced child, then forced parent"), so I reconstructed the cases from the code. They may differ from the tester's. The third is my own.

| Earlier event | Then | How it showed |
|---|---|---|
| A recovery without loss skips versions | The first lossy one continues from a replica that missed it | A new put got a lost put's version, 68719476745, and was not searchable |
| A child is forced, and then lost | Its parent is forced from a replica that missed the split | The child's range took no put. In the simulator, a put got a lost version |
| A parent takes the range of an unreachable child | The child returns, and is forced before it has deleted itself | It took the range back, and the parent's acknowledged writes were gone |

**Cause.** Each recovery added constants to the replica's own state: 2^36 versions, and 1 to the count of forced recoveries in the epoch. So two
histories that began at one state reached the same numbers, and neither superseded the other.

**Fix.** The search for peers also collects the recovered partitions that each node's router has cached. The new count exceeds all of those for the
replica's keys, and versions continue at that count times 2^43, which covers 127 missed recoveries without loss. A partition that is already superseded keeps its count.

**Rejected.** Deriving both from the wall clock needs no survey, but 2^53 versions leave too few steps for recoveries that are minutes apart.

**Tests.** `RecoveryAfterMissedSplitTest`: `survivorThatMissedARecoveryAssignsNoVersionAgain`, `parentIsForcedAfterItsChild` and
`supersededChildDoesNotRegainItsRangeWhenItIsForced` failed before the fix. The first two rows showed on real processes before it, and not after it. The third ran
only in the simulator.

**A bug in the first fix.** Another independent tester (a model) recovered a second time, from a replica that had the split which the first survivor had missed. The cached
location of the lost parent made the child count as superseded, so it served below the first recovery's versions. A cached owner no longer counts if its
surviving replica lacks the key. `childThatASecondRecoveryBringsBackAssignsNoVersionOfTheFirst` failed before that, and the tester's script passes after it.

**Cost.** One more field in the recovery command and in two messages. Versions after a forced recovery have 13 or more digits, and stay below 2^53.

**Limit.** If no running node knows of the missed lossy recovery, its versions are still assigned again. So they can be after 1,000 forced recoveries of one range.
