# A damaged name in a zip archive skipped or renamed a page

**Found by** an independent tester of the import (a model), by reading. A developer (a model) reproduced it on real processes.

**How it showed.** One flipped bit turned `b.md` into `b.me` in the central directory. The import counted it as a skipped file, and exited with 0.
A flip elsewhere in the name imported the page under another ID.

**Cause.** No checksum covers a name, and the library ignores its second copy in the entry's local header.

**Fix.** An entry whose two names differ is reported and not imported. Separators and bytes above 127 are not compared, because an archiver
may encode the two copies differently. So damage within a non-ASCII letter is still not detected.

**Test.** `ImportFailureTest.reportsADamagedNameInTheCentralDirectory`.

**Cost.** A few small reads for each entry.
