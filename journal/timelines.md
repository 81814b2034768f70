# Timelines, and partitions that are replaced instead of forced

## The problem

A forced recovery forks a cluster's history, and no record said so. The recovered group kept its ID, so its former voters were still its peers, and every
component inferred the fork from a jump in a term, an epoch or a version. Wall clocks chose between two controllers. After many point fixes, these tests still failed:

| Test | Cause |
|---|---|
| `laterRecoveryContinuesAlthoughNoNodeKnowsTheEarlierOneAndItsClockWasAhead` | The time of the last recovery was in memory only, so a clock halted the later cluster |
| `secondClusterKeepsItsWritesAfterItsLogNodesPause` | A former voter without a leader asked the forced replica, and deleted itself |
| `storesOfAnAbandonedRecoveryRebuildThemselves` | Both histories had one partition ID, and no cache returns to a lower epoch |
| `forcedRecoveryLetsTheRangeAcceptARestore`, `intactWorkspaceIsErasedBesideTheEmptyReplicasOfAnAbandonedPartition` | A recovery needed a replica to force |

## The design

Each node stores a timeline, with the IDs of its ancestors and of the timelines that an operator gave up for it. The transport refuses requests from another one.
A partition without a majority continues under a new ID. [The package comment](../server/control/src/main/java/com/worthwise/control/recovery/package-info.java) has the rules.
The options below were compared by reading the code. None was measured.

| Question | Chosen | Rejected |
|---|---|---|
| How the survivor fills the new partition | Its replica is renamed. One record write commits that, and holds the recovery step, so a crash repeats it | A copy into a staging database needs a second way to replay entries, splits and salvaged writes. Forcing first and renaming second leaves a sole voter under the old ID after a crash |
| When a connection compares timelines | The client announces its ID before the first request and after each change, and the server compares it for each request | Only in HELLO: every connection of a new cluster predates its timeline, so the founding would have to close them all, which starts elections |
| When the founding draws its ID | With the initial placement | At the first election: a controller that has lost all of its disks would lock out the nodes with the data |
| What an empty node may call | Every timeline, until a controller answers it | Only heartbeats: a controller that needs an emptied voter under the restart rule would never start |
| Where the timeline is stored | The file `timeline` and a spare copy | In `identity`, which the simulator lacks, and which operators are told to delete if it is corrupt |
| What a superseded node does | It keeps running and refuses clients | Halting, after which no command can reach it and `/readyz` cannot give the reason |
| Which replicas an adopted node keeps | Those that the directory lists for it | Those created on an ancestor timeline: the old side can replace a partition after the fork too, and that one would take the keys |

## What failed

- The node that received the command first moved the others. In `RecoveryAtOutdatedNodeTest` it reaches the survivor but no gateway, which then stayed behind. Now the survivor moves them.
- New IDs first came only from the controller. `parentIsForcedAfterItsChild` forces a partition while that is down, so the ID can also be random, and the nodes are then told directly.

## What remains

- The count of forced recoveries in an epoch still orders overlapping partitions, and two checks keep a store from copying a peer with a higher count.
  Directories and log entries of earlier releases depend on that count, and a replacement must start above earlier epochs anyway.
- A forced group still continues 10,000 terms ahead. The controller keeps group ID 0, history files order its memberships by term, and the quarantine recognizes a forced removal by it.
- Two sides that cannot exchange one message both serve, unless both reach the [witness](witness.md).
