# Open: nodes that were declared lost keep serving after a network partition has healed

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** One of four nodes was cut off until the others had replaced it. An operator declared those three lost there, with `--accept-data-loss`. After the
network healed, all four were ready. The three returned a page that had been deleted at the first, and acknowledged puts that it never had.

**Cause.** A node learns of its declaration only from a heartbeat response, and the three send their heartbeats to their own controller.

**Test.** `LostNodeRecoveryTest.lostNodesWithAControllerOfTheirOwnHaltWhenTheNetworkHeals`, expected to fail.

## Two attempts, neither merged

| Attempt | The tester's case | Two recoveries, each of which declared the other's survivor lost |
|---|---|---|
| The leader sends each lost address the term of the controller's membership every 2 s. A log node exits if its own leader reports a lower one | Passed on real processes | Another tester (a model) showed that the earlier recovery can have the higher term. It halted the cluster that had replaced it, and told the operator to empty its disk |
| The same, but a node ignores a controller with a member that its own lists as lost | Passed on real processes | The right node kept serving, but the outdated one did not exit in three runs of three. It had exited in that tester's one run without either attempt. I had no time to find out why |

Forced terms do not order two recoveries, since each is 10,000 above what its own survivor knew. A fix needs an order for the controller like
[that of the partitions](bug-recovery-repeats-a-missed-recovery.md), taken from the nodes that keep running.
