# `verify` waited for removed nodes, and hid the cause

**Found by** an independent tester of the manual (a model), on real processes.

**How it showed.** After a recovery down to one node, `verify` waited for over 150 s without naming a cause.

**Cause.** A lost store replica stays in its shard until another node replaces it, and one node cannot hold two. The verification waits for
every replica, so it could only fail after `operation.stall_timeout`. Its detail ends with the cause, but the progress bar cuts a label at 46 characters.
The command also dropped the detail of a clean result, which names the log replicas that were not compared.

**Fix.** If every node of a role already has a replica of the shard, the verification compares those and names the removed nodes. It still waits for a
node that is only down, and for a repair that can start. The bar also prints a truncated label as a whole line, for every operation, and the command prints what was not compared.

**Test.** `LostNodeRecoveryTest.verifiesTheLastNodeAndNamesTheRemovedOnes` and `ProgressBarTest`.

**Cost.** On a terminal, a long label that changes adds a line every 10 s.
