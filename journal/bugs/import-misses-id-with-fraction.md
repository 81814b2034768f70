# An import line with the ID `7.0` did not restrict page `7`

**Found by:** an independent tester of the clients (a model), by reading.

**How it showed:** The line was refused, and the page stayed public. Separately, a damaged length in a zip archive printed "cannot read the zip archive: null".

**Cause:** The restriction went to the ID `7.0`, which is how a data frame writes 7. An `EOFException` has no message.

**Fix:** The restriction drops a fraction of zeros, and also reaches a [tombstone](restriction-skips-tombstone.md). The error names the damage.

**Test:** `ImportFailureTest.lineWithAFractionAsItsIdRestrictsThePageOrItsTombstone` and `namesADamagedLengthInAnArchive`.

**Cost:** None.
