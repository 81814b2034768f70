# A delayed report moved the backup's clock

**Found by:** the log of three overloaded nodes on one machine, which had `offsetMillis=2417`.

**How it showed:** The coordinator took its own clock for wrong, and gave restore points a time that was too early.

**Cause:** A peer's clock was the time in its last report plus the time since the receipt, without the report's delay.

**Fix:** The least delayed report of the last minute counts. A peer whose clock is set back by less than 7 s is therefore noticed up to a minute later.

**Test:** `BackupPeersTest`.
