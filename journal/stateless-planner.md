# A planner that remembers nothing

## Problem

A split or move has several steps, and the controller can die between any two, or after sending a request whose outcome it
never learns.

## Options

1. A durable workflow for each move in the controller's log. The step is then recorded twice, there and in the
   partition's log, and each pair of records needs a recovery rule for the crash between them.
2. Derive the next step from the partition's own state, in every round.

The second was built; the first was rejected on paper. It needs two things to be derivable:

- **Which voter leaves** after a learner is promoted. The planner picks the worst of the four: lost, down, draining, in an
  overused failure domain, low on disk, then most loaded. That need not be the node for which the move was started, but it
  is at least as good a choice. It also means that log partitions cannot be swapped by size, as store shards are.
- **What a split is for.** The operation saves the split key, and is finished when that key is a boundary. Saving the source
  shard instead would split twice after an unknown outcome, or be stranded when another split replaced the shard.

## What the tests found

- Random histories (`PlannerPropertyTest`, 13 of the first 60 seeds failed): a drained node that was still registered blocked
  spreading splits, and a shard split could be planned in the round that gave the shard to a child partition. One failure
  was the model's, which gave a sliver of a range half of its chunks. 600 seeds pass now.
- A fault in each participant at each step (`TopologyFaultTest`, 204 cases): no wrong answer. Six cases never finished,
  because they drained one of three store nodes and destroyed another, leaving one node for two replicas. Waiting is
  right, but the drain did not say why; now it does, and those cases add a node.
- Real processes (three nodes, then six, 120,000 chunks, 300 edits/s and 72 searches/s, busy machine): the nodes joined one
  at a time. At five nodes, 12 replicas cannot be within 20% of the mean, so shards were split, which the sixth node made
  pointless. Shards are never merged, so such splits now wait for `balance.split_delay`. The same run killed the controller
  leader for good and drained another node: no violation, a clean verification, and 1.05 chunks embedded for each edit.
  Writes were degraded for 0.5 s at the kill, and 41 searches were slow or partial while the three JVMs started and
  received their replicas.

## Balancing by count

Counts change only when the planner acts, so a rule that needs a difference of two terminates. Bytes and request rates
change by themselves, and a planner that chases them can oscillate. So bytes only break ties and drive swaps that gain at
least a tenth of the mean, and request rates only trigger splits, through a one-minute moving average.
