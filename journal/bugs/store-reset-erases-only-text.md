# The stores' reset after a forced recovery erased a page's only text

**Found by** an independent tester of the log (a model), who saw it once. The author of this fix (a model) reproduced it on real processes.

**How it showed.** 200 pages were edited, the only log node was killed, and blocks of its rows were damaged. A later entry caused a [replay conflict](damaged-row-changes-replay.md).
After `recover --accept-data-loss`, 5 pages whose edits preceded the conflict were `document_damaged`, although both text stores had had them.

**Cause.** The state copy omits the text of a lost row. The edit's hint restores the row, and the first read then fetches the text from a text store.
But the stores had applied versions that the recovery discarded, so they deleted their databases before any such read.

**Fix.** Such a text replica stops its feed and its reads, but stays open for the log's repairs. It is reset once a peer serves, or once it has read all its documents from the log,
as [after I/O errors](io-errors-delete-last-text-copy.md).

**Test.** `DamagedRowReplaySimulationTest.textThatOnlyTheStoresHaveSurvivesTheirResetAfterARecovery` got 500 before the fix.
On real processes the log repaired all 5 texts in two runs of two, and `verify` found no difference.

**Cost.** The rebuild of such a shard starts later by one scan of its range. If scans still fail after 30 s, the replica is reset anyway, and such a text can still be lost.
