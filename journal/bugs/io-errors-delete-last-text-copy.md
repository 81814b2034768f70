# A passing I/O error deleted the last intact copy of a text

**Found by** an independent tester of the stores (a model), by reading. It was then reproduced on real processes.

**Symptom.** The log's copy of one text was damaged, and the only text replica got `EIO` for 20 s. Afterwards that page gave
`document_damaged`, although no byte of the text replica had changed.

**Cause.** The [third I/O error](unreadable-store-file-not-rebuilt.md) deleted a replica, on the assumption that its rows can be
recomputed. The log also repairs itself from text replicas, so that does not always hold.

**Fix.** `RebuildSources` confirms a source before the deletion: a peer that serves, or a scan of the log that reads every text of the range.
Otherwise the replica reopens, and the node logs why. A checksum mismatch still deletes at once: the same page can be damaged
in both places, and the log and the store would then wait for each other.

**Test.** `RepeatedFailureTest.lastTextReplicaIsKeptUntilTheLogCanSupplyItsDocuments`.

**Cost.** The rebuild of a last text replica reads the log twice. If the error is permanent and the log needs the unreadable text, the replica
keeps reopening until that page is put or deleted, or the node's directory is emptied.
