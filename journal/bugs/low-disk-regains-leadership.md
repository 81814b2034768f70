# A node with a nearly full disk kept regaining leaderships

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** With one of three disks under 512 MiB, deletes in two of six partitions took up to 10 s, without end.

**Cause.** Such a leader refused every command, and handed over once in 10 s. The planner balanced the leaderships without regard to disks, and gave them back at once.

**Fix.** The balancing gives no log leadership to a node that is low on disk space. Such a leader also [takes small commands](low-disks-block-their-remedies.md) now.

**Test.** `PlannerTest.givesNoLeadershipToANodeWithAFullDisk` failed before the fix. The tester's script passes on real processes after it.

**Cost.** The other nodes lead more partitions meanwhile.
