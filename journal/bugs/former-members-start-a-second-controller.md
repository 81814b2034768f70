# Emptied seeds and former voters started a second controller

**Found by** the author of [the first fix](emptied-seed-founds-second-cluster.md) (a model), who left four cases as known issues. The last row
was found by a second author (a model) while reading that fix.

**How it showed.** In each case the current controller members are unreachable, an outdated or second controller serves, and its writes are lost.

| Nodes that start | Cause | Fix |
|---|---|---|
| Three drained seeds, empty | One second of silence counted as proof of a new cluster | Every founding needs the file `new-cluster` on one seed, or a secret that was created in place and never shared |
| The only seed, empty, and a newly added node | An empty caller counted as proof | The same |
| An old disk, a voter that missed its removal, and an emptied one | Nodes remembered the controller's membership only until they exited | Each log node stores it outside its data directory, and the restart rule takes it as a lower bound. One such file among the responders suffices |
| The only seed, from before the growth, under systemd | The unit could not write the growth file | The unit has a second state directory, passed as `--history-dir` |
| The same, after the operator has listed three seeds as the manual advised | That disabled the growth file, and a stored replica asked only the seeds of its creation | With its first membership, the controller waits for every seed of the command line. It also asks each node whose heartbeat reports a controller replica |

The growth file held only "has grown", so a seed that restarted right after `recover --controller` waited until it was deleted. It now holds a log
position, and a recovery takes a term above it.

The first fix had called the first two cases indistinguishable from a first start. That is true only while a first start needs no input of its own.

**What remains, and why no rule can decide it.** A node's inputs are its command line, its files and the messages that it gets. Suppose that no
running node has a history file newer than the old disk, because whole machines were restored or replaced, or the directory is not writable, and that no [witness](../witness.md) answers.

1. An only seed is stopped at time T, before any growth, and copied. In run A it starts from the copy at once. In run B the cluster first grows and
   accepts writes, the other nodes become unreachable, and the seed starts from the copy.
2. Voters X, Y and Z are stopped at time T, and Z is copied. In run A, Y's machine is replaced and all three start. In run B, X stays down while X and
   Y are replaced by other nodes, which then become unreachable. Y's machine is replaced, Z is restored, and all three start.

In both pairs every input is equal, so the nodes act alike. They must serve in run A: it is the restart of a cluster of one node, or the loss of one
machine of three. So they serve in run B. Only an operator's confirmation at every such restart would separate the runs.

| Rejected | Why |
|---|---|
| A sole voter waits if its history is missing | Every cluster of one node whose container has only a data volume would stop at each restart, and a restored machine would still pass |
| Make `/etc/worthwise` writable in the unit | The node could then change its own configuration and certificates |

**Tests.** `SeedRestartTest`, `ControllerHistoryTest` and `SeedReplacementTest`. The two remaining runs are expected failures of `SeedRestartTest`.

**Cost.** A new cluster with a copied secret needs one more command. So does a controller that has lost the disks of all its voters. After emptying or
restoring every data directory of a cluster whose controller has changed, the operator deletes the history files, as the log says. A log node checks for
one file at each heartbeat.
