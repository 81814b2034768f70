# A cluster served as an empty one at the start of its restore

**Found by:** the backup.

**How it showed:** While a take-over checked the objects and waited for the former cluster, reads got 404. One put failed the restore after the former cluster had stopped.

**Cause:** The partitions began to refuse requests only once the restore point was final.

**Fix:** They begin with the sequence 0, which any restore point can follow. Only a change of their embedder comes earlier, because it needs the feed.

**Test:** `RestoreGuardsSimulationTest.refusesClientsWhileItWaitsForTheFormerCluster`.

**Cost:** After a failed check, the new cluster keeps refusing requests.
