# The deletion of a damaged manifest stopped a backup in a directory

**Found by:** the fixes of the backup.

**How it showed:** After the documented deletion of the newest manifest, the backup stayed `failing`, and asked for a mount.

**Cause:** [The check for a missing mount](backup-stops-silently.md) refused every sequence below the known one.

**Fix:** It refuses only a directory without any manifest.

**Test:** `StoppedBackupSimulationTest.directoryContinuesAfterTheDeletionOfItsNewestManifest`.

**Cost:** None.
