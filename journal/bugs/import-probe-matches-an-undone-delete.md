# The import's probe matched an undone delete, and a replaced text got new readers

**Found by** an independent tester of recent fixes (a model), on real processes.

**How it showed.** A page had a delete with source version 2, then an unversioned put. A refused line with a text of source version 3 gave the old text its readers.

**Cause.** The import tested for a newer stored text with a conditional delete at source version 2. That repeated the undone delete, which is also `stale_source_version`.

**Fix.** The probe is a put with a unique title, so an equal source version is a conflict.

**Test.** `ImportFailureTest.undoneDeleteDoesNotProveANewerText`.

**Cost,** by reading. The probe is now admitted as a put without chunks, not as a delete.
