# A replica could lose a tombstone's title before it replayed an old restore

**Found by** an independent tester (a model), by reading, as a limit of [an earlier fix](upgrade-replays-a-restore-differently.md). A developer (a model) found the second path.

**How it showed.** Only in tests, not on real processes. In the simulator, a follower finished its erasure although it lacked a committed entry. In a test of the state machine, a copied
replica assigned a version to an earlier release's restore that its source found unchanged.

**Cause.** Such a restore compares a title that this release removes from the tombstone. Erasure waited only for the leader's version, which an unchanged restore does not raise.
A state copy omitted the title, also if its source had not yet replayed the restore.

**Fix.** Erasure also waits for the leader's applied index. A state copy keeps every field, and the receiver's erasure removes them, as it does unused base text.

**Limit,** by reading. A damaged row that a copy takes from another member still lacks the title.

**Tests.** `LogServiceTest.erasureWaitsForAnEntryThatAssignedNoVersion`, `SourceOrderTest.copiedReplicaReplaysARestoreOfAnEarlierReleaseAsItsSourceDoes`.

**Cost.** One more field in a response between log nodes. No stored format changes.
