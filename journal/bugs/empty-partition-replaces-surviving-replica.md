# An empty partition took the keys of a surviving replica

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** The recovered controller had missed a split, and the child's only replica had no leader. `recover --lost-node` for a member of the parent created an empty partition over both ranges.
The child could then never be recovered. Another order of the commands kept it.

**Cause.** The controller learns of a partition only from its leader or its parent, and took "not in the directory" for "does not exist". The same held for a leaderless parent with the rows of a lost child,
and for a quarantined replica.

**Fix.** The request for an empty partition lists every complete replica that the recovery has found. The controller refuses while one of them, or a quarantined replica on a running node, has any of the keys,
and names it. Reading that code showed a second bug: keys after a surviving child, whose own partition nobody knew, got no owner at all. They now get a record, which the same command replaces.

**Tests.** `EmptyReplacementTest`.

**Cost.** The command exits with 1 after about 10 s, and must be repeated after those for the other lost nodes. Without a backup, an old quarantined replica of the same keys must be restored or deleted first.
A controller of cluster version 4 ignores the list.
