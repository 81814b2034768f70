# The only seed founded a second cluster after it lost its disk

**Found by** an independent tester of the log (a model), on real processes. The manual had an exception for it.

**How it showed.** All three nodes of a cluster with one seed stopped, and the seed started first, with an empty disk. It founded a new
cluster, answered 404 for every document and acknowledged writes. The intact nodes halted when they met it.

**Cause.** One second without a message counted as proof that no cluster existed.

**Options.** The data directory, the command line and the network are the same as at a first start, so the difference has to come from elsewhere.

| Option | Result |
|---|---|
| Wait longer | Only moves the failure |
| Require a flag for every first start | Breaks every existing first start, and the flag stays in the service's configuration |
| A cluster ID in every message | Protects the intact nodes, but the second cluster still answers wrongly |
| A file outside the data directory that says "this cluster has grown" | A replaced machine lacks it, so its absence proves nothing |
| **Found only on positive evidence** | Chosen, together with that file |

**Fix.** `SoleSeedGuard` accepts three kinds of evidence: a node other than a gateway has called with an empty disk; the operator says so; or the
secret was created here and has never served a second log node. The last is a file that names the secret's inode, so a copy does not count. A
caller with a cluster's data forbids founding. So does the growth file, which also stops a sole voter on a disk from before the growth.

The first version also stopped a seed that restarted with its current disk while the second node was still a learner, since it was the sole
voter and had the growth file. The file now counts only if the log knows no other member.

Three seeds had the same flaw without any fault: drained, emptied and started together, they founded a second cluster beside the running one, which
no longer called them. The controller's leader now announces itself to unregistered seeds four times a second. That depends on a message within their first second.

It also took `cluster.expected_node_count=1` as evidence. A second independent tester (a model) grew such a cluster, replaced the seed's machine and
lost a write, because that setting outlives the first start. The operator's word is now a file in the data directory, which is lost with the disk.

**What remained** until [a later fix](former-members-start-a-second-controller.md). Without the growth file, because the machine is new or the directory is read-only, a disk from the time with one log node equals
that of a cluster of one node. It starts if no other node runs. An empty disk still founds a cluster then, if only a newly added node calls it.

**Tests.** `SeedReplacementTest`, `SeedRestartTest` and `SoleSeedGuardTest`.

**Cost.** A new cluster of one node with a copied or older secret needs the file `new-cluster` in its data directory. `cluster start` creates it, and the
node's log names it. The same holds after emptying every disk of a cluster that had grown from one seed, unless the growth file is deleted.
