# A new cluster's keyword search missed parts of identifiers for 10 s

- **Found by** an independent tester of upgrades (a model). The [extended analysis](keyword-misses-two-parts-of-an-identifier.md) caused it, and no release has it.
- **Symptom.** Right after a new cluster's start, `oauth` did not find `OAuth2Client`, with `partial: false` and `lag_ms: 0`. It ended by itself after about 8 s.
- **Cause.** An empty data directory starts at cluster version 4. The first text replicas are created while the node requires version 5 but has not activated it, so they started with the basic analysis.
  The pass that extends it checks the version every 10 s.
- **Fix.** A database without documents starts with the extended analysis if its node requires version 5. A new cluster requires it before it creates a partition, and the heartbeat response that assigns a replica
  carries it. Starting the pass at the activation was not chosen, because pages written before that would still be missed until the pass reaches them.
- **Test.** `KeywordIndexSimulationTest.newClusterFindsAnIdentifierPartOfItsFirstPage`, which fails without the fix for two of its three seeds. The tester's script missed the page in 8 of 8 workspaces before the fix.
  With it, it missed none in five runs with one node and one run with three. No independent tester has attacked the fix.
- **Cost.** This is an exception to the rule that a format waits for the active version. A node that requires version 5 cannot return to the earlier release or connect to it. By reading, a replica that is created
  during `upgrade finalize` could pass its files to a node that does not require 5 yet, if the controller's leader changes just then. That matters only if this node is then downgraded although the finalization has begun.
