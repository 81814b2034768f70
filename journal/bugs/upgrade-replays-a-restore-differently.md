# The upgrade replayed a restore differently, and renumbered later writes

**Found by** an independent tester of the log (a model), by reading. A second one (a model) showed it on real processes.

**How it showed.** On `e4d6857`, a tombstone retained the title of a patch whose source version was the delete's plus 1, and an overwriting restore
changed that title. The nodes were killed and upgraded. Pages acknowledged at versions 5, 6 and 7 then had 4, 5 and 6. If one node had stopped cleanly, the replicas diverged.

**Cause.** This release drops such a title and ignores it in a restore, and did so in the earlier release's entries too. The replay found the
restore unchanged, and assigned no version.

**Fix.** An entry without `tracks_lost_sources` reads, compares and writes all retained fields. Erasure rewrites the tombstone later, as it does any old one.

Erasure and state copies needed [a second fix](tombstone-erased-before-old-restore.md).

**Test.** `SourceOrderTest.restoresOfAnEarlierReleaseCompareTheUnusableTitleOfATombstone`. The tester's script passes in both variants.

**Cost.** None. No format changes.
