# Former voters acknowledge writes after their partition was replaced

**Found by** an independent tester of the log (a model), on real processes. **It is fixed, except during the cut without a backup.**

**How it showed.** Two members of a partition were cut off together, and `recover --partition` continued from the third. During the cut, and until their next heartbeat succeeded after it,
their gateways served outdated pages and acknowledged writes. Those were kept only in the quarantine.

**Cause.** The two are a majority of their own membership, and had received no message since the cut. After the healing, their connections still waited for a retransmission.

**Fix.** The first two rules need cluster version 5. `ReplacementGuard` applies them at a log node that has had no heartbeat response for 2 s.

| The former voters reach | Rule |
|---|---|
| The other nodes again | Each request waits for a probe of the controller's members that began after it arrived, on new connections. Any member that routes to a replacement ends the service, and tells the gateway on that node the route |
| The bucket | `recover` first names the partition and its range in the witness record, and waits for the lease of 10 s. They then refuse those keys until a heartbeat has followed the recorded end of the recovery |
| The bucket and the controller, which the node of `recover` does not reach | With a backup, `recover` refuses to lose writes without a controller. A recovery of the controller stops the other side through its timeline |
| The controller, but not the node of `recover` | The controller refuses the recovery, because the partition has a leader |

A second tester (a model) broke the first version in three ways. Its entry had no range, so a child whose split the survivor had missed kept serving. A recovery without the controller still discarded a majority that had one.
The entry of a refused recovery stopped the partition in a later outage of the controller. That now happens only for five minutes after a start or the entry, and only if the recovery's outcome stayed unknown.

On real processes, the first tester's script lost 4 of 994 writes and had 3 stale reads before the fix, and none in three runs after it.

**Tests.** `CompetingRecoveriesTest.formerVotersServeNoRequestOnce*` and `recoveryIsRefusedWhile*`, and `FormerVotersWitnessTest`.

**Cost.** With a backup, a recovery that can lose writes takes up to 14 s longer. Without a controller, a request takes up to 50 ms longer, or 150 ms if half of its members are silent, and once 1 s
if they are paused. A log node then opens up to 20 connections a second to each of them. There are two new calls, and a new field in the witness record.

## What remains

The former voters still serve while they reach neither the other nodes nor a bucket. So they do if a probe's connection takes over 100 ms, or its response over 1 s, because that is the same to them.
No rule can prevent it:

1. Take five log nodes, and a partition on A, B and C. In the first run, all but A, B and a gateway lose power. A and B
   [must continue without the controller](../../docs/guarantees.md#requests-do-not-depend-on-the-controller), however long that lasts.
2. In the second run, the same nodes are cut off at the same moment, and an operator recovers from C. A and B receive the same messages as in the first run, namely none, so they continue too.
3. So only the recovery could be prevented. In the third run, A and B are destroyed at that moment, and `recover` must succeed. C receives the same messages as in the second run, so it succeeds there too.

A lease that ends without the controller would give up the first step. A recovery that waits for proof of the loss would give up the third.

`CompetingRecoveriesTest.formerVotersAcknowledgeNoWrite*` is expected to fail.

The controller can still know the survivor as the leader for one heartbeat after it has stepped down. `ClusterCrashTest` met that refusal once, which then wrongly said that `--node` does not reach itself. It now asks to repeat the command.
