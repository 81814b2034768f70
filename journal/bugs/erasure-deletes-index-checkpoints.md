# A restart after an erasure built the index again

**Found by** [a rehearsal of the large workspace](../large-workspace-rehearsal.md#restarts), in which one restart took 160 s instead of 13.

**Cause.** A centroid can equal a removed vector, so an erasure deleted the codebook and the checkpoint of every index that had changed, and only then trained another. Both replicas of a new shard
are erased at the same time, so neither could lend its assignments. A rebuild for growth or drift had a shorter gap: it stored the new codebook before the lists had moved, which made the old checkpoint useless.

**Fix.** The stored codebook and its files stay until a checkpoint of the new one is complete. The replica then stores the new codebook, flushes, and deletes the old files. An erasure waits for that.

- Each codebook and checkpoint has the number of document changes that preceded it. So the edits during the wait require no second training, as the former flags would have.
- The wait ends after a 32nd of `erasure.max_delay`, which is 45 minutes by default, and the old files are then deleted as before. The deadline of the erasure ranks above the speed of a restart.

**Cost.** `compact` takes as long as the rebuild, about 40 µs for a chunk of an index. The disk holds two checkpoints meanwhile, for which a pass already waited. The wait was not run at 15 million chunks.

**Tests.** In `IndexPersistenceTest`: `restartDuringOrAfterAnErasureRestoresTheIndex`, `erasureUnderEditsReplacesTheCodebookAndEveryFileWithOneTraining` and `erasureDeletesTheStoredIndexIfItsReplacementIsLate`.
