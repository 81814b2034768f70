# Restarting while a machine is lost

The problem: a start asked every other voter. On 16 machines, one did not return from a clean restart, and 6 of 32
partitions waited for it without end. A randomized model of the rule also found two schedules that lose an acknowledged
write with one stale disk at a time.

## The two lost writes

Both reproduced in the simulator on all 10 seeds.

- A follower acknowledges, loses its disk and collects one report. The reporter then acknowledges too, and the leader commits
  before its own fsync. Counting the leader in every quorum would close this for three voters, but puts the leader's disk into
  every commit, and does not help five voters. **Chosen:** generations. They cost one round trip after a restart.
- One of two voters promotes a learner without the other. The model uses a separate entry that announces the promotion.
  **Chosen:** the entry that adds the learner is that announcement. It needs no new state. The price is that a restart in a
  group of one or two voters also waits for a learner.

MicroRaft cannot take back a vote. Stepping down at each change of generation would also abort the first election after a
start, where every first contact is a change. So granted votes are held outside it until they are a majority.

## Skipping a voter

| Option | Result |
|---|---|
| Five voters in every group | Needs no epochs, but 67% more log disk. Used for the controller only |
| Demote the silent voter | A pause of one machine and then the loss of another stalls |
| **Seals and fences on node epochs** | Three voters stay. A restarted node needs the controller |

- A fence names a replica ID, not an address. Snapshots can then drop the fences of former members, because IDs never return.
- The first version fenced the nodes that the controller had marked as down. By adding the timeouts, that takes up to 4.5 s when
  the lost machine led the controller. The controller now reports 1 s of silence, and the leader adds its own 1.6 s.
- The first base epoch comes from the wall clock, so a controller that has lost every disk starts above the old fences. No other
  step reads a clock.

Two failures showed only in tests of the whole controller:

- A node whose disk was older than both peers still waited after it had been given hints from the controller. It knew no address of
  the controller either. The leader now sends its addresses to nodes that are down.
- With five voters, three emptied seeds founded a second controller beside the other two, with the same replica IDs, and a
  leader crashed on a foreign acknowledgment. A cluster grown from one seed had the same flaw with a single empty disk. A founder
  now listens for 1 s first. That is a mitigation, not a proof: it fails if the other members are unreachable in that second.

The random schedules of `RandomFaultTest`, with skips, splits, moves and one stale disk, passed 300 seeds. `bin/test-mutations` weakens each rule,
and each weakening is detected.

## Readiness

`/readyz` required every local replica, so one stalled partition removed all 15 nodes from the load balancer. Ignoring replicas
altogether would make existing rolling restarts proceed at once. It now waits for them for at most 15 s, and `/readyz/replicas` has no limit.

## The operator's command

The old runbook chose the survivor by applied version, which is 0 for a replica that has not replayed its WAL. Forcing one sole
voter for every group would have been the simplest fix, but it deletes the second intact copy, and copies it again. Groups with
an intact majority therefore keep it, and only skip the lost member. They still skip versions, so that even an undetected old disk
issues none twice.
