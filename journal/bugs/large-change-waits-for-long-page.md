# A change of over 256 chunks waited for another workspace's long page

**Found by** the author of the [fix for short edits](long-pages-delay-other-workspaces.md) (a model).

**Symptom.** A page of 300 chunks was not embedded until a page of thousands in another workspace nearly was.

**Cause.** A document is resident whole, and every document above 256 chunks needed the replica to be below its capacity.

**Fix.** Beyond the capacity, such documents share another half of it, and have a queue of their own. On real processes, beside an import of long pages at 300 chunks/s, ten changes of 300 chunks
each took 3.2 to 3.7 s.

**Test.** `SpilledBacklogTest.importOfALongPageDelaysNoLargeChangeOfAnotherWorkspace`.

**Cost.** Up to half of the capacity more in memory. A change that is itself larger than that still waits for its turn, because memory must stay bounded.
