# A small node with hundreds of replicas exceeds `node.memory` (open)

**Found by** the developers (models): the kernel killed nodes of [the scale model](scale-model.md), once without an identified cause.

**Attempt.** `bench --nodes all=3 --set log.initial_partition_count=115 --rate 1500`, which gives each node 230 store replicas and 115
log replicas, on 6 to 8 cores of a shared machine. No limit was enforced. `RssAnon` was sampled ten times a second, in one run each.

| `node.memory` | `--size` | Load average | Peak of each node in MiB |
|---|---|---|---|
| 1,830 MiB, as in the scale model | 600,000 | 166 to 100 | 1,547; 1,529; 1,567 |
| 1,024 MiB | 300,000 | 44 to 66 | **1,218; 1,177; 1,248** |

The unexplained kill did not recur in that short run. The smaller nodes, which were also overloaded, exceeded their limit by up to 22%.

**Likely cause, not profiled.** `MemoryPlan` has no term for the number of replicas. At 1 GiB the heap, the fixed overhead and the least
off-heap budget add up to 977 MiB, and `MemoryGovernor` can withhold only the cache of vectors, which is a part of those 96 MiB.

**No fix was tried,** and no test shows it, since the peak depends on the load. A fix must charge each replica to the plan, and keep the
controller from placing more on a node than fit.
