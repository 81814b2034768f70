# A loaded node of 512 MiB exceeded `node.memory`

**Found by** the developers (models), by adding up its plan.

**Symptom.** One node with every role and 384 dimensions got batches of 100 pages of 4 KB from half of the clients, and hybrid searches from the others.
`RssAnon`, sampled every 5 s, reached 484 MiB with 6 clients in 50 s, and 586 MiB with 24 clients in 80 s.

**Cause.** The minimums of the heap (256 MiB) and of the caches (96 MiB) left 160 MiB for the overhead. The JVM alone had committed 235 MiB beside its heap.

**Fix.** The plan leaves at least 256 MiB for the overhead, so this node has a heap of 208 MiB and caches of 48. Below 768 MiB, malloc is trimmed every second.
One run each with 24 clients on a shared machine, sampled every 100 ms. The first two had native memory tracking on, which takes 5 MiB.

| Configuration | Seconds | Peak, MiB | Puts/s | Searches refused or failed |
|---|---|---|---|---|
| Before | 80 | 585 | 2,400 | 18% |
| Heap of 208 MiB, caches of 48 | 80 | 490 | 2,200 | 18% |
| Rejected: also the serial collector, 32 MiB for compiled code, the trimming, and `-Xmx224m` | 150 | 454 | 1,100 | 39% |
| The fix | 120 | 481 | 2,200 | 18% |

With the same sizes and trimming as options, a run of 200 s peaked at 487 MiB.

**Cost.** Nodes below 640 MiB have smaller caches, and those below 553 MiB a smaller heap: `gateway.max_in_flight_bytes` defaults to 52 MiB instead of 64.
A batch of 32 MB still succeeded, also beside another key's paused uploads. The margin is about 5%, and we measured neither a cgroup limit nor other loads.

**Test.** `MemoryPlanTest.budgetsFitTheSmallestNode`. It checks the plan against the measured overhead, not a process.
