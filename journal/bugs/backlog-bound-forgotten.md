# The leader forgot backlogs, and admitted puts beyond their bounds

**Found by** an independent tester of the core (a model), from a lead in a review of the code.

| How it showed | Cause | Fix |
|---|---|---|
| With a vector shard down and a bound of 100 chunks, every new leader accepted 100 more | A leadership began with no backlog and no lag until a report came | Once a second, the leader logs a summary of the shards that are silent or have a sixteenth of a bound pending. Replicas store it, and the next leader starts from it |
| 1,500 workspaces of one shard all grew past their bound | A report lists the 1,024 heaviest, and the others counted as 0 | An omitted workspace keeps the leader's own count, up to the smallest listed one |

Refusing all puts of an unreported shard was rejected, as was assuming the smallest listed count for every omitted workspace. Both refuse
idle workspaces for the backlog of others.

**Tests.** `BackpressureTest.electionsDoNotResetABoundWhileTheStoresAreSilent` and
`ShardBacklogTest.workspaceThatAReportOmitsKeepsItsCountUpToTheSmallestListedOne`.

**Cost.** Up to one more entry a second while a shard is silent or far behind, and one more control row. An election can still forget the last
second's puts, and the counts of all but the 1,024 heaviest workspaces of a shard. The partition's total covers those workspaces (`BackpressureTest.electionResetsNo*`, expected to fail). A summary of all would be an entry without a bound, each second.

**Failed attempt** at that last second (`BackpressureTest.electionRightAfterThePutsDoesNotResetABound`, expected to fail). The new leader added the changes in its feed
cache since the last tick. That test then passed. But reports are not in the log, so the leader also counted chunks that were already embedded, and answered `BACKLOG_FULL` for an empty backlog.
A summary in every entry was not tried. It lists up to 1,024 workspaces for each shard.
