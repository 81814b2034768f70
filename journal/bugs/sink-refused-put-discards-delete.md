# The sink's refused put discarded the delete before it

**Found by:** an independent tester of the clients (a model), by reading.

**How it showed:** A row was deleted and its ID inserted again while a proxy refused every request. `max_chunks` then refused the new row, and the deleted text stayed searchable.

**Cause:** A page had one pending put or delete, and the later replaced the earlier whether or not it applied. An invalid row did the same, for good.

**Fix:** A delete stays pending until it, a later delete or a later put has applied. It is attempted even if a later put already waits.

**Test:** `SinkSimulationTest.unappliedPutOfAReusedIdLeavesNoDeletedText`. The seeded tests now also require that no page has the text of a deleted row.

**Cost:** One more pending change for such a page.
