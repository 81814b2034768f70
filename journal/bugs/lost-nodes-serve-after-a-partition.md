# Nodes that were declared lost kept serving after a network partition has healed

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** One of four nodes was cut off until the others had replaced it. An operator declared those three lost there, with `--accept-data-loss`. After the
network healed, all four were ready. The three returned a page that had been deleted at the first, and acknowledged puts that it never had.

**Cause.** A node learned of its declaration only from a heartbeat response, and the three sent their heartbeats to their own controller.

**Fix.** The controller stores the wall clock of its founding, its last recovery or its last declaration, and the leader sends that to each lost log node.
`LostNodeGuard` halts the node under two conditions:

| Condition | Without it |
|---|---|
| That time is later than its own controller's, also after subtracting what the sender's clock is ahead | The survivor of an earlier recovery, or an old disk, would halt the current cluster |
| Each of its partitions has at most one undeclared member | Undeclared nodes would join the recovered cluster, and delete the only copies of their writes |

My first version only halted. The restarted nodes then saw the forced memberships and deleted their replicas, and systemd restarts them after 2 s. So the halt now
leaves the file `declared-lost`, and a node with that file exits before it opens a replica.

**Tests.** `LostNodeRecoveryTest.lostNodesWithAControllerOfTheirOwnHaltWhenTheNetworkHeals` failed before the fix. `CompetingRecoveriesTest` has the two conditions, the restart and the
case of the attempts below. On real processes, all four nodes took puts 30 s after the partition before the fix. After it, the three exited within 1 s, and later served
their own write. The survivor of an earlier recovery exited at three starts of three, each time by a heartbeat response, and the other kept serving.

**Cost.** One more field in the controller's state and commands, and four messages a second to each lost log node's address.

## Where a condition does not hold

Both clusters still served, and the notified node only logged an error.

| Case | Fix | Test in `CompetingRecoveriesTest` |
|---|---|---|
| A partition has two undeclared members, or the two clocks disagree on the order | The node reports the notice in its heartbeat. Its controller's gateways answer 503 with the cause, until 5 s after the last report | `secondClusterStops*`, `secondClusterWithUndeclared*`, `gatewaysWaitForAnOperator*` |
| No running node was declared lost | After a recovery, silent log nodes get the notice too. They only report it. A controller ignores a report that was compared with another time than its own | `secondClusterWaits*`, `nodeThatWasCutOff*` |
| The earlier recovery's clock was ahead | Every node remembers the latest recovery time that it was sent. A declaration takes a time 1 s after that of another controller, if its own clock is behind it | `earlierSurvivorHalts*` |

On real processes, with one of three nodes declared lost, both clusters served 30 s after the partition before the fix. After it, the second answered 503 within 1 s. It served its own
write again 6 s after the recovered node stopped. With a clock that was 1 h ahead during the earlier of two recoveries, both survivors had kept running.
If that clock was corrected, the later one had halted, and a read returned the outdated page. Now the earlier one halts in both cases. Each case ran once.

**Rejected by reading.** Halting the undeclared nodes too would let one mistaken `recover` at an isolated node stop a healthy cluster, whose stores would then join the outdated one.
The recovery counts in partition epochs do not order two clusters, since an abandoned recovery has the higher one.

**Cost.** Five optional fields in node messages. A healthy cluster refuses requests for as long as a node that was recovered by mistake reaches it.

**What no rule can fix.** Two clusters that cannot reach each other both serve. And if no running node knew of the earlier recovery, only clocks order the two. A clock that was ahead
during it, by more than the time until the next, and was corrected since, leaves the same state as the opposite order. The wrong cluster then halts. Its data stays.

## Two earlier attempts, neither merged

| Attempt | The tester's case | Two recoveries, each of which declared the other's survivor lost |
|---|---|---|
| The leader sends each lost address the term of the controller's membership every 2 s. A log node exits if its own leader reports a lower one | Passed on real processes | Another tester (a model) showed that the earlier recovery can have the higher term. It halted the cluster that had replaced it, and told the operator to empty its disk |
| The same, but a node ignores a controller with a member that its own lists as lost | Passed on real processes | The right node kept serving, but the outdated one did not exit in three runs of three. It had exited in that tester's one run without either attempt. I had no time to find out why |

Forced terms do not order two recoveries, since each is 10,000 above what its own survivor knew.
