# One list of problems

`status`, the console and the metrics each computed the cluster's health, from different inputs. So they disagreed, and each took a missing report for health:
[the lost majority](bugs/metrics-miss-loss-of-majority.md), [the failing embedder, backup and restore](bugs/status-is-healthy-while-requests-fail.md).

`ClusterProblems` now derives one list from the controller's status. The gateway returns it, the command and the console only print it, and the leader exports it as
`worthwise_problems`. The thresholds are those that the console had.

| Question | Choice | Rejected |
|---|---|---|
| Where is the list computed? | By a pure function of the status, at the gateway and at the leader | At the leader only. During a rolling upgrade, an old leader would return an empty list, which means healthy |
| What if there is no controller? | Each node lists what its own pings show. The alert uses that only while no leader exists | Always using it. One node that is cut off would page for an outage that the others do not have |
| How does the backup's state arrive? | The leader reads it from its own node, which coordinates the backup | In the heartbeat. The first one after an election predates the leadership, so it would report no problem |
| Is a node of release 0.2.0 a problem, since it reports less? | No. `status` prints a note | A problem of the kind `state_unknown`. A script that waits for "Healthy" between the restarts of an upgrade would never finish |
| Does `status` exit with 1 for a problem? | No | It would end existing scripts that only want the tables |
| Do all alerts read the new metric? | Those for disks, lag, erasure, quarantine and the model keep the node's own metric | They would lose the node's name, and be silent without a controller |

A move, with its learner, and a drain are operations, not problems. An embedder that nobody calls is not known to fail.
