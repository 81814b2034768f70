# Open: what a lost partition and an earlier release's recovery leave behind

**Found by** independent testers (models), by reading, except the first row, which a test of an earlier fix showed. All four were shown in the simulator only, and
the earlier release's states are imitated. Each has a test that is expected to fail. No fix was tried.

| Bug | Cause | Why it has no small fix | Test |
|---|---|---|---|
| `compact -w` of any workspace waits for an empty replica of a lost partition | The replica has no descriptor, so it may hold any key | An empty replica that is about to receive a copy must delay the erasure | `IncompleteRecoveryTest.intactWorkspaceIsErasedBeside*` |
| A lost child from an earlier release blocks copies of its parent | That release stored no split index, so an empty child does not show that a copy was checked | A lagging replica of the parent can have the child's last rows, which the copy would delete | `CopyAfterSplitTest.parentIsCopied*` |
| After a recovery by `e4d6857`, a lost child stays at 503 | The parent's epoch counts no forced recovery | The same state arises with a live child that is down, whose writes must be kept | `RecoveryAfterMissedSplitTest.parentThatAnEarlierRelease*` |
| After such a recovery, the parent keeps rows of a live child | The parent still has that range | It needs a new change of the descriptor | `RecoveryAfterMissedSplitTest.compactionErasesTheRows*` |

`recover --partition PARENT --accept-data-loss` resolves the last two, by reading. It needs a parent without a leader, and every replica of a live child running.

## Leads that were refuted by reading

- `SegmentFile.copyReplayedRecords` copies frames with their checksums. A read error ends the start before the rename, and wrong bytes are detected at the next
  replay like any other damage.
- `raft/wal-cut` does not outlast an erasure that reports success: `WriteAheadLog.runMaintenance` completes none while those files exist.
