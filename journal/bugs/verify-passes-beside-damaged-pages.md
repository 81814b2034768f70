# `verify` was clean, and `status` said "Healthy", while pages got 500

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** 41 of 108 pages had no intact copy and got 500 `document_damaged`. `verify` found no difference and exited with 0. Only `export` named the pages.

**Cause.** The log gives a store a tombstone for such a page, so the stores agreed with the log. Nothing reported the loss after its one log line.

**Fix.** The log's scan says which of its tombstones stand for lost pages, and a verification that meets one fails with their count.
Each log replica also reports the problem `documents_damaged`, which has an alert, until all of them are replaced or deleted. The marks of lost texts outlive their
pages and have no keys, since a key would escape erasure. So `LostDocumentFinder` scans the rows up to the first lost page, and then checks only that one. A lost row sets a flag that starts the same scan.
The first version gave it the mark of a lost text instead. `AlteredRowReplayTest` noticed the leftover mark, which by reading could also have kept a replayed patch's text from being repaired.

By reading, a replica that had loaded a lost text from a backup did not consult its marks for writes until a restart. It does now.

**Test.** `LogCorruptionTest.textThatNoReplicaCanRead*` and `tableBlockThatNoReplicaCanReadCosts*`, and `OutageTest.damagedPageIsNamed`.

**Cost.** Two optional fields in messages, which release 0.2.0 ignores, as it does the flag. A replica that has ever marked a loss scans its rows after each start, 65,536 a second, so in a large
partition the problem can appear or end minutes late, unless a read meets the page. A row that an earlier release lost has no mark, and is reported after a `GET` or `verify`.
If the controller's leader changes during a verification, the lost pages so far count as missing.

**Not covered.** A page that a text store has restored is readable, and is not reported, although its writes with a source version get 500 until `import --overwrite`.
