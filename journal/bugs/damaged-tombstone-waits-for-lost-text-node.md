# A damaged tombstone and a lost text node stopped a partition

**Found by** an independent tester of the log (a model). It was a regression of [the repair from text stores](text-given-up-while-a-copy-exists.md).

**How it showed.** A table block with a tombstone was damaged on the only log replica, and one of two text nodes was lost. The partition gave 503, even after `recover`.

**Cause.** The rebuild waited for every text replica, although none keeps tombstones. Only a leader can remove the lost replica, and there is none during the rebuild.

**Fix.** A text replica that has applied the row's version and lacks the document responds with a tombstone, which ends the wait. An empty or lagging one does not.

**Test.** `DamagedRowRepairTest.waitsForASilentTextStoreOnlyUntilAnotherConfirmsTheDeletion`.

**Cost.** One more field in the request.

**Still open.** If no running text replica has applied that version, the partition waits until a node, even an empty one, responds at the lost address.
