# After a text split, the log gave up rows that the text stores had

**Found by** an independent tester of the log (a model).

**How it showed.** A text shard was split, all log nodes were killed, and one block of rows was damaged on each. 49 of 400 unchanged pages stayed `document_damaged`.

**Cause.** The repair asked the text replicas in the shard table of the damaged database, which is that of its last flush. Those had been deleted, and their nodes answered that they had no copy.

**Fix.** Each member also reports the targets of the transitions in its shard table and in its unapplied entries. They are asked for a row that no member can read.

**Test.** `DamagedRowReplaySimulationTest.rowIsRestoredFromTheTextReplicasOfAnUnflushedSplit`. On real processes all 49 pages are restored.

**Cost.** Each query of a repair scans the member's unapplied entries. A row without any copy also waits for the silent node of an aborted transition, and the error names that node.
