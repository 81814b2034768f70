# Former voters deposed the leader of a forced group

**Found by** a developer (a model), from a lead about two voters that apply a split after its child was forced. It needs no split.

**How it showed.** One of three nodes was cut off and forced to continue, and the network healed. In the simulator, the other two deposed it with every seed, and a new leader with a shorter log halted.
On real processes, such a leader logged that the forced replica had acknowledged its entries, and the two then deleted their replicas.

**Cause.** The forced leader refused their requests with its term. They adopted it, were a majority of their own membership, and elected a leader in the next term.
The forced replica followed that leader, although their committed entries differed.

**Fix.** A replica drops a message whose sender is not in its latest membership and is more than 5,000 terms behind. Former voters learn of the recovery only from a report, which also removes them.

**Rejected.** A voter that sees the forced term could ask for reports at once. It would delete its replica before [the notice](lost-nodes-serve-after-a-partition.md) that halts it with its data.

**Test.** `FormerVotersTest` failed in all 20 cases. On real processes, the forced node kept serving its own write, and the others answered 503.

**Cost.** Two former voters with a controller of their own now stay a second cluster, which refuses requests until an operator stops one of the two.
