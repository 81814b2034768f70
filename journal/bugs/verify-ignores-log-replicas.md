# `verify` passed although a log replica lacked pages

**Found by:** the backup.

**How it showed:** After [a state copy during a restore](state-copy-during-restore-loses-pages.md), one replica lacked 288 pages, and `verify` found no difference.

**Cause:** It compared each store replica with whichever log replica answered.

**Fix:** A partition's leader now scans its members page by page, and compares each key's version, unless one of them has changed it since the verification began. The command prints the examples, which name the node.

**Test:** `LogVerificationSimulationTest`, and `CopyDuringRestoreTest.comparisonOfMembersIgnoresOnlyLaterChanges`.

On real processes, release 0.2.0 restored a backup so that one follower lacked 288 of 1,500 pages, and its `verify` passed. After a rolling upgrade and `upgrade finalize`, `verify` reported 288 missing pages
at that node. After a restart with an empty data directory, `verify` was clean, and the node listed all 1,500 as the leader.

**Cost:** Three more scans of the rows without text. It needs cluster version 5.
