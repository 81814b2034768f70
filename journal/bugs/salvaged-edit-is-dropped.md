# A recovery past a lost WAL entry dropped later small edits

**Found by** an independent tester of the log (a model), by reading.

**How it showed.** After the damaged entry, a page was put and edited twice. `recover --partition` kept the put and neither edit, although their entries were intact.

**Cause.** An edit is logged as a delta that names the version of its base. The recovery gives that put a new version, so the delta was refused as outdated.

**Fix.** The entry's hint has the row that the delta was computed from. If the stored row has the same chunk hashes at the same offsets of its base, the delta
is applied to that. It copies only whole chunks, so the result is the same text.

**Tests.** `SalvagedWritesTest.smallEditsOfATextFromAfterTheGapAreKept` failed before the fix, and `smallEditOfALostTextIsNotAppliedToAnEarlierOne` checks the limit. The case
showed on real processes before the fix, and not after it.

**Cost.** None outside a recovery. A large row has no hint, and a concurrent edit has an outdated one, so their deltas can still be dropped.
