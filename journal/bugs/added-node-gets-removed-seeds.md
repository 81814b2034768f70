# `cluster add-node` gave a new node only removed seeds

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** After the first three nodes of a local cluster had been replaced, `cluster add-node` exited with 0, and the node logged
`no controller answers` without end.

**Cause.** The launcher gave every node the initial seeds, removed or not. A node whose data directory was emptied had the same problem.

**Fix.** Once an initial seed is removed, each node starts with the other current log nodes as its seeds. Its own address is left out, so
it never takes itself for a founder.

**Test.** `SeedAddressesTest`.

**Cost.** None.
