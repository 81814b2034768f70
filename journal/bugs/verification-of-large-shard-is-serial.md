# `verify` did not finish on a large workspace

**Found by** the developers (models): at 60 million chunks, the text store [had not finished after 30 minutes](../divided-workspace.md).

**Cause.** A shard had at most one cursor, which reads each document from the log and from one replica, and then from the other, with
one disk read in flight. The time was the sum of those latencies over millions of documents, whatever the nodes could do.

**Fix.** A cursor that needs over 16 more visits to pass its workspace is halved, up to four cursors for each node and 32 for a store.

**Test.** `LargeVerificationTest`, which also requires that each document is counted once.

**Cost.** A verification puts up to four times the load on the nodes, for a shorter time. The stored record has the same format.
