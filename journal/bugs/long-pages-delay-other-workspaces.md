# An import of long pages delayed other workspaces

**Found by** an independent tester of search (a model), on real processes.

**Symptom.** While one workspace imported five pages of 5,900 chunks at 300 chunks/s, edits of others took 13.5 s at p99 to become searchable.

**Cause.** A document becomes resident whole. One such page exceeded the replica's capacity, and nothing else was admitted until it was nearly embedded.

**Fix.** What workspaces hold beyond 256 chunks counts as a quarter of the capacity at most. Documents with more pending chunks than that still need room in the whole
capacity, and take turns.

**Wrong guess.** With half in place of a quarter, two importers together filled a small replica.

**Test.** `SpilledBacklogTest.importOfLongPagesDelaysNoOtherWorkspace`.

**Cost.** Beside a long page, a replica can hold up to three quarters of its capacity more. Another workspace's change of over 256 chunks needed [a second fix](large-change-waits-for-long-page.md).
