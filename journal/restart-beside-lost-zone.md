# Restarting beside a lost zone

**Problem.** With one of three nodes down, or a zone with two of five controller voters, the restart of another voter stopped the controller. The node could not
register, so its partitions waited too: 28 to 100% of requests failed until the lost nodes returned, and `/readyz` stayed 200. [Seals and fences](restart-rule.md)
rest on node epochs, which the controller assigns, so they cannot cover the controller.

## What no rule can do

A runs, B restarts and C is down. In one history B merely crashed. In another, A was cut off, B and C committed, and B was then restored from a copy. A and B see the
same in both. So either B waits for C, or B and C must not commit without telling A. Every safe rule chooses between those two waits.

| Option | Result |
|---|---|
| Skip any minority | Lost a write in 3,431 of 10,000 model runs with three voters, and in 324 with five. It is what `--trust-disks` does, so that is off by default |
| Record the start in the history file | Not built: restoring a whole machine restores that file too |
| A seal that the peers hold after a clean stop | Not built: it costs no availability, but does not cover a kill |
| Demote the silent voters in the log | Not built: after a zone's loss, all three remaining voters would be needed to take it back |
| A fence that expires | Not built: safety would depend on clocks, which stop in a suspended virtual machine |
| **A fence for each replica, in the memory of its peers** | Chosen. No stored format changes, and any one witness can revoke it |

## The two waits

The first version had a regression. C is paused for 12 s, A is killed, and C returns: B and C used to continue, and now waited for A to discard B's fence.

The first guess was that C's memory could end that wait, since C never restarted. But the fence protects against B's *next* disk. If A is only cut off, B and C commit, C
goes silent and B is restored from a copy, then A and B see exactly a crash of B beside a lost C. One of the two histories must wait. Both models lose a write with that rule
(`REVOCATION_FOR_RUNNING_PEER`, `REVOCATION_BY_WITNESS`).

| Option | Result |
|---|---|
| Never fence a voter that is only silent | No regression, but every crash beside a powered-off zone needs an operator. That is the likelier history |
| Revoke when the witness refuses connections | Not built: a firewall that rejects packets looks the same |
| **Revoke when the witness's process has exited** | Chosen. Its kernel closes an idle connection in order, and then refuses new ones. It does not cover a second machine that is silent, and it trusts that no TCP proxy exits by itself |

The connection must be idle, because a socket with unread data is reset instead. The delay before a fence fell from 8 to 2 s: it only decides which of the two waits
a second fault in that interval causes. A crash before the fence must wait (`FENCE_BEFORE_RESTART`).

**Two voters that restart together** had each lost the other's fence. Fences on the witness's disk lose a write together with the revocation at an exit
(`FENCE_ONLY_IN_MEMORY`), so two crashes still wait. Two clean stops do not: each witness stores which process of the owner it saw last, and so confirms that owner's seal.

**A lost write, found by reading.** An owner could advertise a fence to A while an earlier one at C was not yet revoked. It then restarted through C, committed with C, and restarted from an old disk
through A. No release had that rule. 300,000 random runs had missed it, and a scheduler with longer and idle phases found it in none of 20,000. So `FenceModel` enumerates all states of one owner and two witnesses.
It finds that loss within 192,000 states, and none in the 2.9 million states of two fences and three restarts with every condition in force.

## The model

`RestartModel` was written first. Runs of 10,000 that lose a write or elect two leaders when one condition is omitted:

| Omitted | Runs |
|---|---|
| The owner enforces its fence | 10 |
| A new incarnation inherits it | 5 |
| Every witness must report it | 12 |
| A witness has reached the owner's term and log | 50 |
| The single-use token | 158 |
| A witness discards it before the owner does | 11 of 300,000 |
| Every silent voter of a partition is fenced | 84 |

The first scheduler let every replica revoke at once, and found 0 to 2 runs of 3,000 for four of these. It now suspends the exchange for most replicas in each phase, and repeats old requests.

18 of 300,000 runs then failed with every condition in force. The trace showed a defect of the model: a candidate did not step down at an append of its own term.
It had also produced the only counterexamples to one condition, that a witness discards a fence which no longer leaves a majority after the group has grown. That condition stays, by argument alone.
The corrected model had no violation in 300,000 runs of each of its eight configurations.

The model has no fsync delay, learners or snapshots. `WitnessedFenceTest` and `ZoneLossSimulationTest` run the real code.

The zone simulation passed its first 6 seeds, and failed 7 of 45 further ones. In three, a voter that is no seed came back empty, and only a controller leader would have told it to
create its replica. Its witnesses now do. In four, a repair during the first outage had put a majority in the zone that was lost next. Placement has since forbidden that.
A later seed lost a second zone just after the first had returned. A returning replica had fenced the peers that it heard last, so it now fences nobody for 2 s.

## Trusting disks

Each replica decides from its own reports whether a majority is intact, so the command and the setting share one condition. The command only renews a grant of 2 s on each node until nothing waits.
It removes no member and skips no versions, because the missing nodes are expected back.

## Readiness

A gateway is not ready if no log node knows a partition leader, and one of them waits for silent voters. Without the second condition, every election in a cluster of one partition would empty the load balancer.
