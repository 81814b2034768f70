# Repeated moves of a replica postponed its erasure

**Found by** the author of the [erasure of received replicas](copied-replica-delays-erasure.md) (a model). It was reproduced in the simulator only.

**Symptom.** A replica that moved twelve times, each time just before its erasure was due, was never erased.

**Cause.** Each node counted its wait from its own receipt.

**Fix.** The wait also ends at each multiple of a 24th of `erasure.max_delay` on the wall clock, wherever the replica is then. Six of those instants lie in the reserve before
the deadline. A replica still waits for a 288th, 5 minutes by default, so that a new cluster or a split is not rewritten at once.

**Test.** `NodeEraserTest.erasesAReplicaThatKeepsMovingBeforeItsReceiptPass`.

**Cost.** Some received replicas are rewritten earlier. One that stays on no node for 5 minutes and its rewrite, at each of those instants, can still miss the deadline. Replicas now [inherit their deadline](slow-copy-misses-erasure.md), so that remains only before `upgrade finalize`.
