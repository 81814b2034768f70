# A simulated restart lowered the cluster version

**Found by** the author of a fix that needs cluster version 5 (a model).

**How it showed.** After every node of a simulated cluster had restarted, its status had cluster version 4.

**Cause.** A real node keeps the version in its file `identity`. The simulator kept it only in the process, and a restarted node learned it from its peers. So after `KILL_ALL`, the random simulations no longer ran what version 5 adds.

**Fix.** `SimulatedDisk` stores the version, and its copies have it.

**Test.** `RewoundClusterBackupTest` fails without it.

**Cost.** None.
