# The metadata reads of one search refused each other

**Found by** an independent tester of the last fixes (a model), on one real node. It was a regression of [the bound on large responses](large-requests-crash-smallest-node.md).

**How it showed.** On an idle node of 1 GiB, every search for 1,000 pages with large attributes got 429 once the workspace had four metadata shards.

**Cause.** The search read all shards at once, and a store admits only one read above its budget at a time.

**Fix.** `CandidateJoin` sends a search's metadata reads from 2 MiB one after another. The tester's script then passed with one to six shards.

**Test.** `LargeMetadataSimulationTest` saw four concurrent reads before the fix. Its first version expected the 429, and passed without the fix, probably because simulated reads end too soon.

**Cost.** Such a search takes the sum of those reads' times, and a shard that falls silent between its two reads delays the others. That was not measured.
