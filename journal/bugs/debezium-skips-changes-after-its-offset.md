# Debezium skipped the changes of a restored database, and half of a change of an ID

**Found by:** an independent tester of the clients (a model).

**How it showed:** After PostgreSQL was restored from a copy, deletes and restrictions never reached the topic, nor did the guide's repair. After SIGTERM during changes of `id`, a row had no page.

**Cause:** Debezium resumes at its stored offset. That of the former database is beyond the restored log, and a change of the primary key is three records with one offset.

**Fix:** The transformation `ResumeFromSlot` removes that position from each offset, so the connector resumes at the slot, with a whole transaction. [The design](../kafka-sink.md#the-redesign) lists the rejected options.

**Test:** `PostgresPipelineTest.pagesEqualTheRowsAfterAWaitingInsertAHugeRowAndARestore` and `DebeziumFormatsTest.storedOffset*`.

**Cost:** A restart publishes again the transactions since the slot's last advance, which are stale. The transformation depends on the names in Debezium's offsets.
