# A late replica caught up at a seventh of the normal rate, and reported too high a lag

**Found by** a tester (a model), in overloads on nine machines.

**How it showed.** Twenty replicas were still behind after 8 minutes on an idle cluster, and erasure missed its deadline. `lag_ms` was up to 266 s too high.

**Cause.** Beyond 10 s, the feed and the replica read a row for each change, and the catch-up had 1.5 threads however idle the node was. Such batches can omit versions, so the replica's freshness stood still until it had caught up completely.

**Fix.** [Late followers read the write-ahead log](../wal-history.md), use the idle CPU, and make the leader refuse puts if they still fall behind.

**Not changed.** Where the WAL no longer has the changes, `lag_ms` still counts from the start of the backlog. In a `partial` response it is the workspace's age if a shard is silent, because the response lacks all of that shard.

**Tests.** `LateFollowerTest`, `CatchUpSimulationTest` and `RandomFaultTest.losesNothingWhenFollowersGetSpilledEntries`.
