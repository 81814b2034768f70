# `ReplayCheck` missed a late entry, and misses a lost text

**Found by** reading the code (a model). Both cases are shown on the state machine only, not on real processes.

## An entry that is appended after the repair's query

**How it showed.** A put was prepared on an intact row, and got an index above the last one that the repair knew. The intact replica applied it. The repaired one answered
`SOURCE_VERSIONS_LOST`, or `WORKSPACE_DELETED` for a reconstructed workspace, so their versions diverged.

**Cause.** A replica trusts no hint from before its state copy, and restored rows from hints only through that index.

**Fix.** It also restores them for any entry whose hints are older than the state that it loaded, unless the entry is salvaged. Conflicts are still detected only through that index.

**Tests.** `ReplayCheckTest.hintOfAnEntryThatIsAppendedAfterTheRepair*` both failed before.

**Cost,** not measured. The rows of those few entries are read twice after a start or a state copy.

## A restore that compares a lost text (open)

**How it shows.** A restore is prepared before a concurrent put of the same text has applied, so its hint has no comparison. It changes nothing. In a replay after
every copy of the text is lost, it takes a version.

**Failed attempt.** Counting a lost text with equal chunks as equal. That fixes this case, but a restore that differs only in whitespace then loses the version that it had taken.
Neither the row nor the entry tells the two apart. The replica could only stop the partition, which was not tried: each lost text would then start a `ReplayCheck`, which
by reading also stops for versioned writes of rows that earlier damage had altered.

**Test.** `ReplayCheckTest.restoreWithoutAComparisonKeepsItsOutcomeIfTheTextIsLost` is expected to fail.
