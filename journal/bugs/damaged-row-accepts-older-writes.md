# An older put or delete replaced a row that had lost its source versions

**Found by** an independent tester of the log (a model). [The first fix](restored-row-accepts-stale-patch.md) covered only patches.

**How it showed.** A row was damaged on every log replica, and restored from a text store. The replay of an old put then got 200, and brought back its text
and readers. A lost tombstone had the same flaw, so an old put revived a deleted page.

**Cause.** Such a row has no source version, so any was higher. The put that repairs the row could not be told from a replay.

**Fix.** `LostSources` refuses every write with a source version to a lost or restored row, with 500 `document_damaged` and the remedy. That is a restore
with `overwrite`, which no feed replays. It must have readers and a source version. A write without a source version applies, and leaves the row marked.

| Rejected | Why |
|---|---|
| Source versions in the text stores | They keep no tombstones, and existing rows would need the refusal anyway |
| The highest source version in the change index | It survives a damaged row, but enlarges every write, and existing rows lack it too |
| 409 | Feeds ignore it, which would silently drop a new restriction |

**Tests.** `DamagedRowRepairTest`, and `LogCorruptionTest.tableBlockThatNoReplicaCanReadCostsOnlyItsDocuments`. Both had repaired a row with a versioned put,
and now expect its refusal.

**Cost.** A feed cannot change such a page with source versions until somebody restores it. Each entry has a flag of three bytes, so that the entries of
earlier releases replay as they were applied. An export does not carry the mark, so restore the page before relying on a new backup of it.
