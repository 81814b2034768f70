# The node of a large vector shard had full collections

**Found by** a model that ran the main job on nine machines. The source of a split of 2.6 million chunks allocated 1.5 GB/s in a heap of 512 MiB, and had 69 full collections in 5 minutes.

No profile covered those minutes. Profiles of other runs showed two causes.

**Each response of a copy read ahead in every segment.** It opens new cursors, whose windows grew fourfold at each read, to 448 KiB, although most segments supply a few KiB. In the split of 6 million chunks on
three nodes, those windows were the largest source of allocation on the owner.

*Fix.* `BlockWindow` grows with the bytes that it has provided, and a larger read bypasses it. A scan of 1,600 vectors in 14 files allocates 1.8 MB instead of 5.6.
On real processes, reading a split's vectors allocated 11 and 16 times their size on two nodes before (6 million chunks), and 5 times after (4.4 million). Over half of the rest are the document sections,
which each cursor reads again. The second fix below has not run on real processes with so many directories.

**The directories took the memory of the index's document sections.** The same node had ten full collections in a minute without any split. Its governor had withheld the whole cache but the
25 MB that the indexes had reserved for their document sections. The directories of all segments, 19 MB, were then subtracted from that. Each search read most sections again, and
did so into the heap once the pool of buffers was empty: `ReadBuffers.createRead` was the largest source of allocation of all nine nodes together.

*Fix.* The directories reduce only the rest of the cache.

**Tests.** `ExtentDatabaseTest.shortScanAllocatesLittleForEachSegment` and `SectionCacheTest.directoriesDoNotTakeTheReservedSections`.

**Cost.** A merge makes a few more small reads at its start. A node without spare cache uses up to the size of its directories more, which the governor takes from planes if it must.
