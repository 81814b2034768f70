# A node could miss directory entries after a lossy recovery

**Found by** an independent tester of the operator's tools (a model), by reading. It was shown in the simulator, not on real processes.

**Symptom.** A node whose directory version came from lost entries got 1 of 6 partitions.

**Cause.** The version is an index of the controller's log, and a lossy recovery reuses indexes. The leader trusted any version up to its own.

**Fix.** A leader trusts only the version that it last sent to that node, and otherwise sends the whole directory.

**Cost.** Each node receives and saves the whole directory once after each election of the controller, and after a lost response with a change.

**Test.** `ControllerServiceTest.sendsTheWholeDirectoryToANodeWhoseVersionItDidNotSend`.
