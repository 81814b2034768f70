# An election of the controller started the first backup again

**Found by** an independent tester of the backup (a model), by reading.

**How it showed.** In the simulator, a first backup of two minutes had no restore point after 20 elections.

**Cause.** No manifest is written until every partition has a base, so only the coordinator's memory had the finished ones. Its successor requested new jobs, and the running ones ended at their idle timeout.

**Fix.** A node identifies the job of a base by its replica, URL and sequence instead of the job ID, and keeps the result until a later sequence is requested. It reuses a finished base once it has found all of its objects, and the replica can continue it.
Retention cannot have deleted any, because no manifest was written meanwhile. The same holds for the full copies after a take-over.

A record of the progress in the bucket would also outlast the nodes, but needs a new kind of object and its retention.

**Test.** `BackupOwnershipSimulationTest.firstBackupOutlastsElectionsOfTheController`.

**Cost.** None. A base still starts again if its node restarts, or if its partition has another leader when the next coordinator asks. So does one that replaces a working chain.
