# Dropped candidates turned a search into 413

**Found by** an independent tester of the core (a model), twice: after a patch of the readers of 150,000 pages, and with a paused metadata shard.

**Symptom.** A search with `top_k` 1 or 10 got 413, which blamed the size of metadata that it had never read.

**Cause.** Each join reserved 1 KiB for each document before its rows arrived, and never returned it. About 60,000 dropped candidates reached the limit.

**Fix.** A finished join is charged for the rows and texts that it keeps. The limit applies to those and to the running join.

**Test.** `SearchRefillSimulationTest.droppedCandidatesDoNotCountAgainstTheLimitOnMetadata`.
