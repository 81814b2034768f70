# Refuted leads: the log

| Lead | Why it does not hold |
|---|---|
| An emptied replica stores the best member's last position as lost. If that member is killed before its fsync, the group waits for an entry that never committed | A member sends its report only once the reported position is durable. `RestartRuleTest.reportsOnlyWhatIsDurable` cuts its power at that moment |
| If a lost WAL entry is a split, the parent keeps the range beside a live child after `recover` | Every forced recovery is told the surviving children. `RecoveryAfterMissedSplitTest.childKeepsItsRangeIfTheEntryOfItsSplitIsDamagedInEveryWal` needed no fix |
