# A state copy during a restore lost pages

**Found by:** the backup.

**How it showed:** A follower that was restarted during a restore lacked 288 of 1,500 pages, at the same version as its peers. As the leader it answered 404, and a put made a restricted page public.

**Cause:** Every block of a backup has the last row of its workspaces, so a load adds their later deletions to the change index above the applied version. `CopyReader` took those entries for applied ones, and moved the receiver's cursor past versions that the source loaded afterwards.

**Fix:** The source reads the index only up to its applied version. The receiver also bounds its cursor and its planned ranges by that version, which protects it from a source of the earlier release. The replicated command is unchanged.

**Test:** `CopyDuringRestoreTest`, of whose 30 seeds 6 failed. Without the fix, `RestoreFaultsSimulationTest.restoresAFullCopyWhile*` fails at five of its first six seeds, among them both that CI runs.

**Cost:** None.
