# An older write gave a removed guest access again

**Found by:** an independent tester of the core (a model), on real processes.

**How it showed:** After `restrict` 10 to `["*"]`, a delayed put 5 with `["*", "guest"]` let `guest` find the page.

**Cause:** The row remembered no restriction whose list has `*`, although two such lists are intersected.

**Fix:** It remembers every versioned restriction. Remembering only those that remove a stored reader was tried first, and missed a guest whom the delayed put adds.

**What failed:** The tombstone of an absent page got the restriction's list, so a put without readers gained its guest. An independent tester (a model) showed that. The tombstone now gets the narrowed default:
`RestrictionOrderTest.restrictionOfAnAbsentPageGrantsNoReader`.

**Test:** `RestoreApiTest.olderPublicWriteBringsBackNoRemovedReader`. `RestrictionOrderTest` compares random orders of puts, restrictions and unversioned patches with one rule.

**Cost:** The restriction of a refused public put is a write too, and leaves a tombstone for an absent page. An export's record without a source version then gets 409, as it would after the put itself.
