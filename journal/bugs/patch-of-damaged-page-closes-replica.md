# A patch of a damaged page closes its text replica

**Found by:** an independent tester (a model), on real processes with one log node and one store node.

**How it showed:** Some texts were damaged in the log, and the store's disk was emptied, so those pages had no intact copy. A patch of such a page's readers got 200. The text replica then closed with
`kind=CORRUPT no stored text has textVersion=N`, and served again 4 s later. Meanwhile another workspace's keyword searches took 2 s, and were `partial` without hits. Each such patch repeated it, and a patch of an intact page did not.

**Cause:** By the logs and by reading, the store omits a lost page, but the feed sends the patch without a text, as if the store had it. `TextStore.requireText` treats the missing text as disk corruption, so the replica is deleted and rebuilt.

**Fix:** None was tried, because the bug was found in the last hour of the work. It is open.

**Test:** `DamagedTextSimulationTest.patchOfADamagedPageClosesNoReplica` is expected to fail. It logs the same error, and first checks that a patch of an intact page closes no replica.
More than one replica closes there, so replication may not hide the outage. Several replicas were not run on real processes, and neither was a large shard, whose rebuild should take longer.
