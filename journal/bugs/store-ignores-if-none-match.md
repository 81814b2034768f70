# Nothing detected a server that ignores `If-None-Match`

**Found by** an independent tester of the backup (a model), by reading.

**How it showed.** In the simulator, such a bucket was `running` and allowed a take-over. A deposed coordinator or a second cluster could replace a manifest or a claim there.

**Cause.** The manual required the header, and nothing tested it.

**Fix.** Each session of the coordinator, and each take-over, first creates one empty object twice and deletes it. If the second creation succeeds, the backup is `failing` with that cause and writes no manifest, and the take-over is refused. A restore without `--take-over` still works.

**Test.** `BackupOwnershipSimulationTest.serverThatReplacesObjectsGetsNoManifestAndNoClaim`.

**Cost.** Three requests after each election. A cluster with such a server has no new restore points after the upgrade, until its server or URL is changed.
