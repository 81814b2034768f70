# Empty reports of former members satisfied the restart rule

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** A replica restarted from an old disk while both other members were paused. The two peers that its disk named had been
drained and emptied. It served at once and elected the lagging member: 22 acknowledged writes were lost, and two nodes halted.

**Cause.** The rule required the voters of the newest *reported* membership. Only the removed nodes' own files recorded the move, and
a node without such a file answered with an empty log, like a member that has lost its disk.

**Options.**

| Option | Result |
|---|---|
| Never count an empty report | A lost machine that returns empty would no longer end the wait for it |
| Require one other voter that knows the group | Passes the tester's case. Fails if one former member missed its removal and still has its disk |
| Let the directory's membership count as a report | A replica would delete itself on the controller's word, possibly as the last copy |
| **The directory as a lower bound** | Chosen for partitions |

**Fix.** A node registers before any of its partitions starts, and that response is linearizable. It now carries the directory's memberships.
A replica asks those members too, and waits until a report has reached that position. The controller commits a membership to the directory before
it requests the next change, so the directory is at most one change behind.

The controller group had the same bug, which a directed test showed: two drained and emptied seeds and one old disk elected a second
controller. It has no directory above it. It uses the membership that any responder has from a recent heartbeat response, and it does not
start from a single disk that has not satisfied the rule. One case remains: an old disk, a former voter that missed its removal and an emptied one
all start while no current voter is reachable. Their disks and messages equal those of a cluster of three with one replaced disk, which must start.

**Tests.** `FormerMemberTest.oldDiskWaitsForTheCurrentMembersOfItsPartition` and `oldDiskAndEmptiedSeedsDoNotReviveAFormerController`.

**Cost.** A registration response has about 130 bytes more for each partition. If all other controller voters have lost their disks and the
survivor restarts, the controller now waits for `recover --controller`. It used to continue from that disk without a warning.
