# A damaged page waited for a text node that was declared lost

**Found by** an independent tester (a model), by reading.

**How it showed.** A page was damaged on every log replica, one text replica was empty, and the other's machine was gone. After `recover --lost-node`, the page still got
503 with the advice to start that machine.

**Cause.** A page counts as lost only when every text replica in the shard table has answered. The table drops a replica when its replacement has caught up, and that waited for the page.

**Fix.** Heartbeat responses to log nodes list the nodes that are declared lost, and the repair does not ask those.

**Test.** `DamagedTextSimulationTest.stopsWaitingForATextNodeThatIsDeclaredLost` failed before the fix. The case showed on real processes before it, and not after it.
A missing row, for which a whole partition waits, takes the same path and was not run.

**Cost.** One more field in the heartbeat response.
