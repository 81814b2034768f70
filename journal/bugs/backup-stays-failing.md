# The backup stayed `failing` after it had recovered

**Found by:** the runs on nine machines. The causes are from reading.

**How it showed:** `backup status` named a failure of minutes before, although objects were being uploaded.

**Cause:** A failure showed until the retry had ended, and a retry after an outage took minutes. The failure of a base that was no longer needed had no retry at all.

**Fix:** A failure ends once the retry has uploaded more than the failed export, or once an increment shows that no base is needed.

**Test:** `BackupPaceSimulationTest.slowFullCopyNeitherDelaysAnErasureNorShowsAnEarlierFailure`, for the first cause.
