# One vector search exhausted the heap

- **Found by** an independent tester of request histories (a model), on real processes.
- **Symptom.** A workspace with an index had 500 pages with 1 MiB of readers each. One search that matched them ended a node of 1 GiB with `OutOfMemoryError`, and its peer too.
- **Cause.** `ChunkLookup` reads extents in slices of bounded size, but kept its set of found chunks across them. Each element references the head of its extent, with all its readers.
- **Fix.** The set is cleared after each slice. A scan already had one for each slice. The tester's script now passes, also with four such searches at once.
- **Test.** `ChunkLookupMemoryTest`.
- **Cost.** None.
