# A row restored from a text store accepted a stale patch

**Found by** an independent tester of the log (a model). It was a regression of [the repair from text stores](text-given-up-while-a-copy-exists.md).

**How it showed.** A restricted page's row was damaged on every log replica and restored. A feed replayed an older patch with the readers `*`, which got
200, and a search without principals returned the newer, confidential text.

**Cause.** A text store keeps no source versions, so every source version was higher than the row's.

**Fix.** The row is marked `sources_lost`, and its ID is logged. A versioned patch gets 500 `document_damaged` until a versioned put or a restore sets the
readers. A 409 was rejected: feeds ignore it, which would drop a new restriction. A store no longer supplies the row while a member is silent.

**Test.** `DamagedRowRepairTest`.

**Cost.** Two additions to the row format and the protocol. A rebuild waits for a silent member that may have the only whole row.

Older puts and deletes needed [a second fix](damaged-row-accepts-older-writes.md).
