# A crash in a forced recovery dropped the entries after a gap

**Found by** reading, as an open lead. A developer (a model) reproduced it.

**How it showed.** One entry of a single node's WAL was damaged, and 800 acknowledged puts followed it. The node was killed during `recover --partition --accept-data-loss`.
After its restart it served without 783 of those pages, and `verify` was clean.

**Cause.** The recovery appends copies of the salvaged entries in a new term, in several writes. After the first, the log ended in a later term than the originals,
so they counted as replaced, and so did the position that the damage had taken.

**Fix.** `ForcedRecovery` first stores all its entries in the log's salvage file, which is replaced by a rename. Each start already appends the salvaged entries that continue the log.
So a crash leaves either no recovery or a whole one.

**Test.** `InterruptedRecoveryTest` crashes at each disk operation, and failed in 1 of its 120 cases. On a real process that was killed after its first large WAL write, no page is missing now.

**Cost.** A recovery with salvaged entries writes them once more. No format changed.
