# Nearly full disks refused every command that could free them

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** With 400 MiB free of 30 GiB on all three nodes, the deletion of a workspace got 429, `drain` and `compact` got 504, and a new node could not
register. After two nodes had restarted, every read got 503.

**Cause.** Below 512 MiB a leader refused every command of any group, the controller's included. It also handed over every 10 s, to a voter with the same problem.

**Fix.** Commands of up to 256 KiB are taken down to 16 MiB. The log's own admission still refuses puts, patches and deletes as before. A leader hands over for its
reserve only if some voter has more.

**Test.** `DiskFaultTest.keepsItsLeaderAndTakesSmallCommandsWhileEveryDiskHasOnlyItsReserve` failed before the fix. The tester's script passes on real processes after it.

**Cost.** Such a disk keeps taking each partition's clock entry once a second, in WAL segments that checkpoints reclaim.
