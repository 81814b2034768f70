# After an unversioned write, an older one undid a restriction

**Found by:** an independent tester of the core (a model), on real processes.

**How it showed:** After put 1, `restrict` 10 and an unversioned patch of `readers`, a delayed put 5 made the page public.

**Cause:** The patch counted as following version 10 when it removed the restriction, and as following version 1 when the put was compared with it.

**Fix:** A write without a source version keeps the restrictions. They do not narrow that write itself.

**Test:** `SourceOrderTest.unversionedPatchKeepsTheSourceVersionOfARestriction`.

**Cost:** None.
