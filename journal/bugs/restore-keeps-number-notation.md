# A restore kept the stored notation of a number

**Found by** an independent tester of the import (a model), by reading. A developer (a model) reproduced it on real processes.

**How it showed.** `import --overwrite` of the attribute `1` over `1.0` reported the page as unchanged, and `1.0` stayed.

**Cause.** A restore compared attributes as the repeat of a put does, by numeric value.

**Fix.** A restore that may replace the attributes also compares their notation. At an equal source version without `overwrite`, the page still
counts as unchanged, like the repeat of a put. Log entries of earlier releases lack `tracks_lost_sources`, and replay with the old comparison.

**Test.** `StoredValuesTest.overwriteReplacesTheNotationOfANumber`.

**Cost.** None beyond that write.
