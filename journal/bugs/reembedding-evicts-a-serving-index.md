# The index of a reembedding could evict one that served searches

- **Found by** the author of the [change of model](../model-change.md) (a model), by reading. It is shown by a unit test only.
- **Symptom.** On a node that is short of memory, searches of a large workspace scanned the disk for as long as another workspace of over twice its size was reembedded.
- **Cause.** `IndexCache` did not tell the index of a backfill from one that serves.
- **Fix.** The index of a backfill evicts no large index, and yields to any that serves. It can still take residual planes, which costs reads but keeps the switch warm.
- **Test.** `IndexCacheTest.indexOfAReembeddingEvictsNoServingIndexAndYieldsToOne`.
- **Cost.** If the new index does not fit, it loads only after the switch has released the old one, and searches scan until then.
