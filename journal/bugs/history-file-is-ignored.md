# A renamed secret or a stray `new-cluster` disabled the history file

**Found by** an independent tester (a model), by reading.

**How it showed.** In both cases a starting node read no recorded membership, which is what keeps an old disk from starting a second controller.

**Cause.** The file's name begins with that of the secret, and `new-cluster` overrode the file in any data directory.

**Fix.** The node also reads a file with its ID under another secret's name, and deletes it after it has written its own. `new-cluster` overrides the history only if
the node has no replica.

**Tests.** `SeedHistoryFilesTest.historyOutlastsARenamingOfTheSecret` and `newClusterFileBesideReplicasDoesNotOverrideTheHistory` failed before the fix. They use real files.
No cluster of real processes was run for this.

**Cost.** If a seed has started empty and waits for an outdated history, creating `new-cluster` and restarting no longer helps. Delete the history files, as the manual says.

**Not changed.** The same lead noted that with three seeds, nodes with data do not block founding. Founding still needs `new-cluster` or an unshared secret. It is the
only way to replace a controller that lost every disk, and `ClusterBootstrap` then waits for the existing partitions instead of creating new ones.
