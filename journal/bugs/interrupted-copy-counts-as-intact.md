# A half-copied log counted as intact after a restart

**Found by** an independent tester (a model), who read in the code that `startedWithLostLog` was not stored. The simulator reproduced it.

**How it showed.** An emptied replica copied a prefix of the log, its source died, and it restarted. It then reported its log as intact.
`recover --lost-node` counts such a replica toward the majority that needs no `--accept-data-loss`, although it lacks entries that it had acknowledged.

**Cause.** "The log is lost" was derived at each start from an empty log or a damaged WAL.

**Fix.** Before an empty replica copies, it stores the end of the best log as its lost position, as a replica with a damaged WAL does. That
lasts until the copy is complete.

The same lead said that recovery cannot detect a survivor on an old disk. It now can if that disk lacks the directory's membership. Otherwise
such a disk equals that of a replica which was cut off when the copy was taken, so the manual keeps that exception.

**Test.** `InterruptedCopyTest`.

**Cost.** One more durable write when an empty replica starts. If its source loses its disk too before the copy ends, the group now waits for an operator.
