# A damaged row changed the outcomes of replayed entries

**Found by** an independent tester of the log (a model).

**How it showed.** All log nodes were killed, and one block of rows was damaged on each. A page in it had been patched since the last flush. Every later write of the partition
came back one version lower. In another workspace a page returned that had been deleted with `If-Match`, and a version was issued twice.

**Cause.** The repair restores the state of the last flush, and the entries after it were evaluated against whatever row it produced. The text stores had only the patched version, so the
row counted as lost, and the patch replayed as `NOT_FOUND`. A row without its source versions and a reconstructed workspace row had the same flaw.

**Fix.**

- A store's row is accepted if its text is no newer than the damaged version. The page has then been live with that text throughout, and the replay ends at the store's fields.
- A copy that alters a row stores the last index of the members' logs in its position, which further copies inherit. Through that index, a hint with the original row restores it.
- `ReplayCheck` finds the first operation whose outcome still depends on an altered row. The replica then takes no part in Raft, and names the row. It keeps asking for a state that includes the entry.
  Such an entry that arrives later rebuilds the replica, which leads to the same wait.
- A forced recovery applies the entries before that one, skips versions, and salvages the others as after a damaged WAL entry.

| Rejected | Why |
|---|---|
| Skip versions without an operator | Acknowledged writes get other versions, and some are dropped |
| A hint for every row | Small patches of large rows would make huge entries, and a hint can be outdated |
| Derive the outcome from the store's version | It shows only the last of several writes, and stores keep no tombstones |

**Tests.** `DamagedRowReplaySimulationTest` and `ReplayCheckTest`. On real processes the original case passes with three nodes and with one. With source versions it waits, and after the
recovery the deleted page stays deleted and `verify` finds no difference.

**Cost.** A write with a source version, or a conditional write to a lost row, stops the whole partition if it has no usable hint: `versionedPatchWithoutAHintAffectsOnlyItsPage` is expected to fail.
No replay can decide such an entry: with a lower stored source version it took a version, with a higher one it did not, and the entry is the same in both cases.
The leader could log a [predicted outcome](refused-write-removes-readers.md) instead of the row. That was not tried. It would evaluate every such write twice.
The position, the copy cursor and a reconstructed workspace row each have a new optional field.
