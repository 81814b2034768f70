# A workspace's searches got its other reads refused

**Found by** the scenario `hot-split` on 21 machines.

**How it showed.** While the two nodes of a workspace's vector shard were saturated, 30 to 60% of its GETs got 429, although the nodes that serve them were idle.

**Cause.** Searches and other reads were one flow, with one queue.

**Fix.** They are two kinds of request. The run was not repeated.

**Test.** `FloodSimulationTest.floodOfSearchesGetsNoGet*`.
