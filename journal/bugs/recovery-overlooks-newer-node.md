# A recovery overlooked a running node with the best log

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A log node was down while a new one replaced it. The other two were lost. `recover --accept-data-loss`, sent to the
outdated node, continued from its logs. The new node, which ran all the time, deleted the only current replicas.

**Cause.** The survey asked only the nodes that the receiving node's disk named. The new node's replicas asked their former members for
reports, saw a membership of a higher term without them, and deleted themselves.

**Fix.** Each node remembers the addresses in its directory, and the senders of heartbeats and report requests. `PeerDiscovery` asks all of
them, store nodes too, for theirs. All three forms of `recover` survey the log nodes that answer, and read their controller replicas. `--lost-node` repeats
the search in each round. So the request whose answer would make a replica delete itself now makes it a candidate first.

**Rejected.** A replica with later commits could refuse its removal by a forced membership. Two such replicas would elect a second leader, and
their files could never be erased. A replica that was unreachable during the recovery is therefore still deleted, which is the loss that the operator accepts.

**Test.** `RecoveryAtOutdatedNodeTest`, with each source of addresses alone, and for `--controller` and `--partition`.

**Cost.** A recovery begins no earlier than 5 s after the receiving node's start, and the search waits 2 s for silent addresses. The wire protocol has one more method and one more field.
