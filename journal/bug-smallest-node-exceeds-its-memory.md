# A loaded node of 512 MiB exceeds `node.memory` (open)

**Found by** the developers (models), by adding up its plan.

**Symptom.** One node with every role and 384 dimensions got batches of 100 pages of 4 KB from half of the clients, and hybrid searches from the others.
`RssAnon`, sampled every 5 s, reached 484 MiB with 6 clients in 50 s, and 586 MiB with 24 clients in 80 s.

**Cause.** The minimums of the heap (256 MiB) and of the caches (96 MiB) leave 160 MiB for an overhead that is planned at 420 MiB.

**Not fixed,** for lack of time. Removing the caches altogether would barely cover the excess, and the heap must hold a body of 32 MiB.

**Test.** `MemoryPlanTest.budgetsFitTheSmallestNode`, which is expected to fail. It checks the plan against the measured overhead, not a process.
