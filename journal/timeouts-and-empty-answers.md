# Decisions that rest on a timeout or an empty answer

The problem: four bugs that lost acknowledged writes had one cause. An empty report, a guess or a silence was taken as evidence. This lists
the decisions of that kind in `server/consensus`, `server/control` and the reconciliation of log replicas, from reading their code and their
timeout constants. The [deletion audit](deletion-audit.md) covers deletions.

## Where a wrong guess can lose data

| Decision | Rested on | Now |
|---|---|---|
| A partition's replica passes the restart rule | Empty reports of the voters that its own disk names | It [waits for the directory's membership](bugs/restart-rule-accepts-former-members.md), and names its members |
| A controller replica passes it | The same | It waits for any membership from a heartbeat, and for a second disk |
| It skips a silent voter | 2 s | Unchanged. Five voters, a seal, a fence or a new child prove it safe. The delay proves nothing |
| A new controller leader takes a partition's members | The first heartbeat | The [recorded position](bugs/controller-revives-former-membership.md), which never goes back |
| A node recreates an assigned replica | No record of its removal | Unchanged, but assignments no longer go back, and the replica starts under the restart rule |
| A node creates an empty child of a split | 10 s without the parent's split | Unchanged, but the parent now fills that child |
| The only seed founds a cluster | 1 s of silence | [Positive evidence](bugs/emptied-seed-founds-second-cluster.md), or it waits and names the remedy |
| A sole voter starts | 1 s of silence | A partition has the directory, and the controller has the seed's growth file |
| A new partition is founded | Empty reports of all initial members | Unchanged. Only the initial placement gives that right, and the directory forbids it after a move |
| Recovery finds the lost node's groups | The nodes that answer | [The directory too](bugs/recovery-overlooks-unreachable-partition.md), and the controller's leader checks again |
| Recovery counts a log as intact | It was not empty at this start | A [stored lost position](bugs/interrupted-copy-counts-as-intact.md) |
| Recovery continues from half of the voters | They know no later membership | [A majority](bugs/recovery-trusts-half-of-the-voters.md) |
| The WAL ends here | A bad checksum | A lost position, for which the group waits |

## What still rests on silence

In each case, every disk and message equals those of a start that has to succeed.

| Case | It equals | Test that is expected to fail |
|---|---|---|
| The only seed has lost its growth file too, and starts alone with a disk from before the growth | A cluster of one node | `SeedRestartTest.onlySeedWithoutAHistoryWaitsWithADiskFromBeforeTheGrowth` |
| It has lost that file and its disk, and only a newly added node calls it | A first start of two nodes | `SeedRestartTest.onlySeedWithoutAHistoryWaitsAlthoughANewNodeCalls` |
| Of three former controller voters, one has an old disk, one missed its removal and one is empty, and no other current voter is reachable | Three voters with one replaced disk | `SeedRestartTest.formerVotersWait*` |
| All of several seeds start empty, and no controller reaches them for 1 s | A first start | `SeedRestartTest.drainedSeedsThatReturnEmptyWait*` |

Two more are outside the promises, which cover one lost disk at a time. Two emptied members follow the third, even if it lagged. And
recovery takes a survivor on an old disk for one that was cut off.

## Where a wrong guess costs only time or a copy

| Decision | Rests on | Why it is safe |
|---|---|---|
| A follower campaigns, a leader steps down, a transfer is abandoned | Leader timeouts | Terms and quorums decide. Reads use no lease |
| A proposal fails | 10 s, or 2 s without leadership | Its outcome is reported as unknown |
| A leader fences a member | 1.6 s and 1 s of silence | The fence is enforced, not assumed. The member registers again |
| A learner that no membership names deletes itself | A leader's report, after 30 s or 3 s | It is in no quorum. Silence alone never deletes a replica |
| An unassigned replica is checked | 3 s to 30 s without an assignment | That only starts the same survey |
| A node is down, lost or slow; its replicas are replaced | Missing or late heartbeats | The partition's leader removes a voter only if a majority of the rest is caught up |
| A learner or a transition is abandoned | No progress | The sources stay |
| A step is planned again | 3 s without its effect | Each step is a compare-and-set |
| Planning and status go on without a partition | 2 s without its report | It gets no step. A drain waits for every partition's shards |
| A drain finishes without erasing | The node is down | The node holds no member by then. Its disk keeps the rows until it returns or is emptied |
| A new node takes a name | Its holder is lost | Replicas are identified by address and ID |
| The initial placement begins | A quiet period, and no reported replica | It also needs an empty directory, so a newly founded controller |
| Recovery accepts that a node is lost | The operator's word, and 2 s of silence | Groups remove it by a committed change, and it exits if it returns |
| Recovery forces a group | Four rounds without a quorum | It needs every committed entry, or `--accept-data-loss` |

## The random simulation

`MembershipFaultsSimulationTest` runs three episodes for each seed: a split with crashes and a lost disk, or drains followed by an old disk.
Its first version found nothing in 24 seeds, although the split's bugs were still present. What it lacked:

- A follower has to die between its acknowledgment and the creation of its child, and the other has to lag *before* the split.
- The planner puts the controller on the partition's nodes. Stopping two members therefore stopped the controller, and the missing
  registration hid the restart rule's bug. The simulation now also cuts only the links between the members.
- A drained node that returned at once replaced the next drained one, and so knew the group again.
- The restart rule's fix hides the controller's bug from clients. The simulation also reads the directory, and fails if a membership goes back.

With the fixes, seeds 1001 to 2000 passed. None of them had been used to tune the workload.
