# `recover` exited with 0 while a partition stayed lost

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** After all three nodes of a partition were lost, `recover --lost-node --accept-data-loss` counted it as continuing and exited with 0. Its
range stayed at 503, and `compact -w` of a workspace in another partition never finished.

**Cause.** The response listed a partition without any data among those that continue with a loss. A compaction needed every partition's descriptor.

**Fix.** The response names such partitions, and the command exits with 1. A lost child whose range has returned to its parent is no failure, so
`LostNodeHandler` keeps only those that the controller still lists after 20 heartbeat intervals. A compaction needs only the partitions of its range.

**Cost.** That wait, and one field in the response.

**Test.** `IncompleteRecoveryTest`.

**Still open.** No command creates an empty partition for the lost range (`LostPartitionTest`). `compact -w` still waits if a node runs with an
empty replica of it ([the open bugs](lost-partitions-leave-waits.md)). The fix was run only in the simulator.
