# A copied replica kept removed content beyond the deadline

**Found by** independent testers of storage (file copies) and of operations (row copies), both models.

**Symptom.** A page was deleted, or a word edited out, and 15 h later a text node was added. That node still had the text after
30 h, with `worthwise_erasure_overdue_seconds` at 0.

**Cause.** A node counted its interval from its own last pass or first start. A received replica includes what its source has yet
to erase: obsolete rows in files, unused bytes of base texts in rows and in the feed, and old log entries.

**Fix.** `ReceivedReplicas` records each replica that is created, opened empty or reopened. The node erases those, and then its
write-ahead log, a 48th of `erasure.max_delay` later. The time survives a restart, and the metric counts it.

Rejected designs:

- Sending the source's age with a file copy. This was the first plan, and misses row copies and the feed.
- Inheriting the cluster's oldest pass through heartbeats. With frequent splits, nodes would hand the old time back and forth for ever.
- Erasing at once. That puts a rewrite into the load peak that caused the split.

**Cost.** One more rewrite of each new replica, 30 minutes later by default. The record files have format 3. Each move of a replica
before its erasure can add 30 minutes, out of the 6 h that the schedule reserves, so about twelve such moves in a row would miss the deadline.

**Test.** `ErasureSimulationTest`, `NodeEraserTest.erasesAReceivedOrReplacedReplicaLongBeforeTheNextPass`.
