# A controller database without a record blocked a drain

**Found by** a review of the code (a model), and then reproduced in the simulator.

**How it showed.** Both records of a controller replica were corrupt, and the node was replaced while it was down. After its return, its drain never ended.

**Cause.** Such a database counts as not erased. [The check that deletes it](database-without-record.md) asked the partition directory, which
does not list the controller.

**Fix.** `ControllerService` deletes it once a linearizable status shows that the node is no voter.

**Test.** `UnrecordedControllerDatabaseTest`.

**Cost.** None.
