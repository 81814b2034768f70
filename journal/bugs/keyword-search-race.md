# Concurrent keyword searches returned no hits

**Found by** an independent tester who checked request histories (a model).

**Symptom.** Beside edits and without any fault, one keyword search in 600 to 17,000 had no hits, no lag and `partial` false.

**Cause.** Lucene creates a reader's context at its first use, without a lock. Two searches that were the first to use a refreshed reader
each created one. `PostingsSearch` asked for the context several times and compared its leaves by identity, so it skipped every segment.

**Fix.** A search reads the context once, and gives that object to its term states and its searcher. It costs nothing.

**Test.** `ConcurrentSearchTest`, once with real threads and once with the interleaving forced. Both fail without the fix. The simulator has
one thread, which is why thousands of seeds missed this.
