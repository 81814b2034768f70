# Packages by feature, and internals in package comments

**Problem.** The root packages of `store`, `control` and `consensus` had 52, 55 and 31 files, and `log.state` had five jobs. `docs/internals`
had 25,900 words, which repeated many class comments and could not be seen while the code was changed.

**Method.** A program on the compiler's tree API listed every reference between files, with the visibility of its target. For each proposed
division it gave the package cycles and the declarations that would become public, before any file moved.

| Division | Types and members that became public | Decision |
|---|---|---|
| `store`: `feed`, `copy`, `replica`, `shared` | 17 and about 105 | Done. Reads and verification stay in `replica`, because they and `StoreReplica` use each other |
| `control`: `state`, `node`, `partition`, `operation`, `recovery` | 29 of 54 types, and about 220 | Done. It was the most expensive, since every part reads the tracked nodes and partitions |
| `consensus`: `host`, `state` | 6 and 56 | Done. The root package is now only the API |
| `log.state`: `rows`, `versionmap`, `copy`, `query` | 3 and 50 | Done |
| `routing`, `protocol.text`, `keyword.analysis`, `index.terms`, `extent.file` | 1 and 43 | Done. File copies became the module `transfer` |
| `store.text` into text and keyword search | 8 of the 9 remaining types | Rejected |
| The rest of `index`, `keyword` and `extent` | Not counted | Rejected: codes, lists and kernels refer to each other, and so do runs and their search |

`ArchitectureTest` checked only the direction of modules. A test for package cycles found old ones in `storage`, `backup`, `testkit` and `runtime`.
Moving four classes removed the first three. Those of `runtime` remain: nearly every package there uses the root package, whose `NodeEnvironment` exposes them.

One move broke `NextRelease`, which names source files by a path without `com/worthwise`. The compiler and the lint did not notice it.

**Internals.** The text moved into 101 package comments, less what a class comment already said. A comparison with the constants found
two outdated statements about the cost classes of reads: a keyword search may have 16 conditions, not 8, and a vector search with over 32 clauses is a full scan too.

**Logic written twice.** Four limits for repeated log lines became `IntervalLimiter`, and both copy rates count delayed reads with `SlowReadCounter`.
These pairs look alike and were kept:

| Pair | Difference |
|---|---|
| `CopyBudget`, `BackgroundBudget` | Their windows, thresholds and factors differ, so one controller would change the rate of row copies or of file copies. That needs a measurement under load |
| `Scrubber`, `ReplicaScrubber` | Both already use `ScrubPass`. One rebuilds the replica at any damage, and the other repairs values and schedules itself by size |
| `RowCache`, `ReferenceCache` | A ring buffer of variable records, and a table of fixed entries. They share only their interface |
| `FaultyNodeDetector`, `OverloadedNodeDetector` | They share only two fields and a constructor |
| `SlowRequestLog` | It permits ten lines a second, and reports how many it has omitted |
