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

**The price.** C is cut off or paused for over 8 s, A is lost before C is back, and C returns without a restart. B and C used to continue. Now the controller waits for A
or for `recover --trust-disks`. A C that had restarted needed A before too, so an ended process is fenced after 1 s, and a silent one only after 8 s.
Two voters that restart together beside a lost zone also wait, since each has lost the other's fence.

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
create its replica. Its witnesses now do. In four, a repair during the first outage had put a majority in the zone that was lost next. Placement still allows that, so the simulation loses a second zone only without repairs.

## Trusting disks

Each replica decides from its own reports whether a majority is intact, so the command and the setting share one condition. The command only renews a grant of 2 s on each node until nothing waits.
It removes no member and skips no versions, because the missing nodes are expected back.

## Readiness

A gateway is not ready if no log node knows a partition leader, and one of them waits for silent voters. Without the second condition, every election in a cluster of one partition would empty the load balancer.
