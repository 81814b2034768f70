# No command brought back a controller without a surviving voter

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** The three voters of a cluster of four nodes were lost. The fourth had current replicas of most partitions, but every `recover` was refused.

**Cause.** A forced recovery needed a replica to continue from, and nodes were looked up only in a controller's records.

**Fix.** `recover --controller --accept-data-loss` founds an empty controller on the called node, on a new timeline. Its directory gets every partition with a reachable replica. Other keys get a partition
without replicas, so the status is not healthy until an operator has replaced it. `--lost-node` also accepts the address of any partition's member. It never founds a controller itself, because
that loses the API keys and limits although another voter may only be down.

**Test.** `LostControllerTest`.

**Not covered.** A backup's copy of the keys and limits is not loaded. If the called node crashes between the founding and the directory's rebuild, keys without any replica stay unavailable.
