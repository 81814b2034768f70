# The first drain in a lost zone waited without a reason

**Found by** a developer (a model), who ran "A lost zone" of the manual on six real nodes in three zones.

**How it showed.** The manual said to drain each node of the zone. The first command stayed at "moving 2 replicas" for 100 s, so a loop never reached the second.

**Cause.** One of three zones keeps its voters until all of its log nodes are draining, [by design](../zone-outage-repair.md). Neither the drain nor the manual said so.

**Fix.** The drain names the other nodes to drain, and the manual starts all drains with `--no-wait`.

**Test.** `LostNodeRecoveryTest.drainInALostZoneNamesTheOtherNodesToDrain`.

**Cost.** None.
