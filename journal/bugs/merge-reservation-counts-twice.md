# A running merge counted twice against the free space

**Found by** an independent tester of the stores (a model), on real processes.

**Symptom.** `compact` during a vector merge halted a node that had a third of its disk free. No release had this bug.

**Cause.** `DiskSpace` subtracted the merge's whole reservation from a free space that already lacked its written part, so it refused every
RocksDB compaction. The controller took that refusal for a disk failure, which was [fixed separately](background-work-fills-the-disk.md).

**Fix.** The reservation of a vector merge or a blob rewrite shrinks as its output grows. A keyword merge keeps all of its reservation until it ends.

**Test.** `DiskSpaceTest`.

**Cost.** One read of the file's size for each check of the space.
