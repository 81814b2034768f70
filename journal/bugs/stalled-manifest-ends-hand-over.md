# One stalled request made a take-over lose the last writes

**Found by** an independent tester of the backup (a model), on real processes.

**How it showed.** One connection of a healthy former cluster went silent while it wrote a manifest. The take-over succeeded, and 13 of 62 and 40 of 40 acknowledged writes were missing.

**Cause.** A take-over took 15 s without a manifest for a destroyed cluster. That equals the timeout of a socket, so the retry always came too late. An election of the controller could do the same.

**Fix.** Each log node and gateway of the former cluster that reads the claim creates an empty object, on the witness's own connections. If that exists, the take-over waits two more minutes for each manifest, and its result says if the last one never came.
A longer timeout for every take-over would instead delay the recovery from a disaster.

**Test.** `DisasterRecoverySimulationTest.takeOverWaitsForARunningClusterWhoseManifestIsLate`.

**Cost.** A take-over takes two minutes longer if only gateways of the former cluster have survived. A former cluster of 0.2.0 creates no such object.
