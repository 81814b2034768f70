# Stores of an abandoned recovery counted as current

**Found by** an independent tester of the recovery fixes (a model), on real processes.

**How it showed.** Two log nodes were declared lost at a third that was cut off, and [halted](lost-nodes-serve-after-a-partition.md) when the network healed.
The operator stopped the third and continued with the two, as documented. Searches then missed every later write with `lag_ms` 0, and `status` was healthy.

**Cause.** The store nodes had joined the recovered cluster, and moved to its version 2^43 and epoch 2^32. The two log nodes continued at 2^36 and 2^24. Every fetch failed,
but a version above the committed one counted as current. The documents did not say that those nodes had changed sides.

**Fix.** A linearizable read cannot return an epoch with fewer forced recoveries than its caller already knew, unless the log lacks that recovery.

- The log refuses such a version check. A store fences a gateway with a lower epoch, so a restarted gateway learns the higher one and is refused too.
- A store replica whose fetches fail at every member compares its epoch with the leader's. It then logs the cause and stops serving, which `status` shows.
  That alone would leave wrong answers until the fetches have failed.
- The manual and the halt message list the steps, including the nodes to empty.

**Tests.** `CompetingRecoveriesTest.storesOfAnAbandonedRecoveryDoNotCountAsCurrent` and `restartedGatewaysDoNotSearch*` got 200 before the fix. `*ServeAfterTheirDisksAreEmptied` has the remedy.
On real processes, the tester's case gave 503 and a degraded status in two runs of two. One of them went on to empty the store nodes, after which search found every page and `verify` passed.
The documented steps passed once with separate log nodes and once with all roles on them, each with search, `verify` and `export`.

**Cost.** After a forced recovery, one more read at the leader for each round of failed fetches.

**Still open,** with `storesOfAnAbandonedRecoveryRebuildThemselves`: the operator must empty those nodes, as the stores' refusals say (`AbandonedStoresTest.searchAndStatusNameTheCause`). A search whose last attempt times out reports only that. I did not attempt an automatic rebuild.
Routers and manifests accept only rising epochs. A second recovery could skip past the first one's epoch, but the lost nodes need none if they have replaced the recovered node.
