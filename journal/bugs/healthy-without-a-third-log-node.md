# `status` said "Healthy" with two log nodes left, or beside another workspace's outage

**Found by** an independent tester of the operator's tools (a model), once each on real processes.

**How it showed.** After `recover --lost-node` on three nodes, `status` said "Healthy", although any further failure would have stopped the cluster. `status --workspace` said so whatever the other shards did.

**Cause.** The recovery removes the lost member, so every remaining replica served. With `--workspace`, the problems are derived from that workspace's shards alone.

**Fix.** The controller reports `redundancy_reduced` while a log node was declared lost and fewer than three remain. With `--workspace`, the last line says what was checked.
`recover --adopt-node` also said "Moved" of a node that was already on the timeline, and now states only the result.

**Test.** `LostNodeRecoveryTest.statusHasAProblemUntil*`, and the case of `status` in `ClientCommandsTest`.

**Cost.** A cluster that continues with fewer than three log nodes after such a loss keeps the warning.
