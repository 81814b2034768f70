# A split kept a slow embedding owner, and did not end

**Found by** an independent tester of overload (a model).

**How it showed.** A vector shard was split at 900 puts/s while its owner's node got 2.5% of its time. Every workspace of the shard then waited over 12 s for its vectors, and later minutes,
although the other replica was current and no put was refused. The split ended only when the writes did. Without the split, the owner was replaced in seconds.

**Cause.** Only the balancing rules replaced an owner that was slow but up, and they skip the source of a transition. They also depended on the mark of a slow node, which a general overload
withholds. The cut-over waited for every target, although those on the slow node could never catch up.

**Fix.** `ShardRules` replaces the owner of a transition's source if its node is slow, and any owner whose feed lags by 4 s, if the other replica is within 1 s. Balancing gives no shard to a
replica that lags. A split no longer waits for a target that has had its copy for 30 s, if the source's replica on that node lags too, and each part has a ready replica.

**Tests.** `SlowOwnerTest`. In the tester's script, the owner changed 2 s after the split began, and no edit took over 2.1 s.

**Cost.** After such a cut-over, a part has one serving replica until the slow node catches up. The source had only one that was current. `StoreReplicaStatus` has the new field `feed_lag_millis`.
Nodes of 0.2.0 omit it, so they count as current.
