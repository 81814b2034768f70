# After a forced recovery, a flush lacked some vectors

**Found by** `RestoreFaultsSimulationTest`, in one seed.

**How it showed.** A restore embedded 14 chunks, although `backup flush` had succeeded after the last one was embedded.

**Cause.** An increment that reads a vector replica skips the documents up to its chain's version. A forced recovery brings earlier versions of documents back, and the chain lacks the vectors of those that were replaced before its base, or before they were embedded.

**Fix.** A chain of vectors records its partition's count of forced recoveries. If that has changed, such an increment reads every document. A new base would instead replace the vectors that must fill a lost partition.

**Test.** `BackupOwnershipSimulationTest.flushHasTheVectorsOfAVersionThatAForcedRecoveryBringsBack`.

**Cost.** After a forced recovery, each shard uploads all of its vectors once, without the pacing of a base.
