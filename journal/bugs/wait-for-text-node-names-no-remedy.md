# A partition waited for a lost text node, and advised what could not work

**Found by** the author of [an earlier fix](damaged-tombstone-waits-for-lost-text-node.md) (a model), by reading.

**How it showed.** A row was damaged on every log replica, and the only text replicas that could have it were lost. The partition answered 503, and advised
to replace or delete the document, which needs that partition.

**Cause.** The wait itself is needed, since a silent node can have the last copy. Its message did not say which node, or how to give that copy up.

**Fix.** It names the silent addresses, and says that a node with an empty data directory ends the wait.

**Test.** `DamagedRowRepairTest.waitNamesTheSilentTextNodeAndTheRemedy`.

**Cost.** None. `recover --lost-node` still does not end this wait.
