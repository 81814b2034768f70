# `verify` passed although a log replica lacked pages

**Found by:** the backup.

**How it showed:** After [a state copy during a restore](state-copy-during-restore-loses-pages.md), one replica lacked 288 pages, and `verify` found no difference.

**Cause:** It compared each store replica with whichever log replica answered.

**Fix:** A partition's leader now scans its members page by page, and compares each key's version, unless one of them has changed it since the verification began. The command prints the examples, which name the node.

**Test:** `LogVerificationSimulationTest`, and `CopyDuringRestoreTest.comparisonOfMembersIgnoresOnlyLaterChanges`.

**Cost:** Three more scans of the rows without text. It needs cluster version 5.
