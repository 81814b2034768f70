# A damaged row of the postings' coverage halted a node

**Found by** `FileCopySimulationTest.doesNotSpreadDamage*` in CI, after other changes had shifted its schedule. It was not run on real processes.

**How it showed.** A node halted while it verified a copied text replica: "database is already open".

**Cause.** The [extended analysis](keyword-misses-two-parts-of-an-identifier.md) added a row that `PostingsDatabase` first read after the database had opened. If that row was damaged, nothing closed the database before the second attempt.

**Fix.** The constructor closes it. The second attempt rebuilds the postings.

**Test.** That test, unchanged.
