# A restore stored the vectors of another model

**Found by:** the backup.

**How it showed:** Two clusters served different models under one name. After a workspace's restore, every score was wrong.

**Cause:** Only the settings were compared.

**Fix:** Every load of vectors compares the reference vectors of the manifest and the controller, with the tolerance of the model check. A mismatch is refused. If only one side has a reference vector, the chunks are embedded again.

**Test:** `RestoreGuardsSimulationTest.storesNoVectorOfAnotherModelWithTheSameName`.

**Cost:** A workspace that is restored into a cluster that has never embedded a chunk is embedded again.
