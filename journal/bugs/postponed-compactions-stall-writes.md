# Compactions that waited for disk space stalled writes

**Found by** the author of the [limit on compactions](background-work-fills-the-disk.md) (a model), by reading. It was then reproduced on real processes.

**Symptom.** A metadata node with 6.5% of its disk free stopped following the log after about 35 rounds of edits. No release had this bug.

**Cause.** RocksDB slows writes at 30 files in level 0 and stops them at 50, until a compaction that the limit refuses.

**Fix.** `WriteStallLimits` lifts both for a table with 24 such files that exceeds the space for rewrites, until it has been compacted.

**Test.** `CompactionLimitTest.postponedCompactionsStallNoWrite`.

**Cost.** Reads of that table get slower with each flush until there is space.
