# A voter that had copied its own removal blocked the election

**Found by** a review of the code (a model). The manual listed it as a limit, and it had no reproduction.

**How it showed.** In the simulator, on all 10 seeds: a leader of four voters appended the removal of one, which reached nobody else, and died.
The three others elected nobody within 60 s. A leader never sends a member its removal, so that voter must also restart: the restart
rule copies the best log, committed or not.

**Cause.** The two remaining voters still needed three of four votes. The removed voter refused them because its log was longer, and did not
campaign because its latest membership lacked it.

**Fix.** That voter compares a candidate's log with the entry before its removal. It is in no quorum of that entry or a later one, so this
equals a run in which it never copied them. Letting it campaign without its own vote would have needed a
leader outside its own membership, which the host does not support.

**Test.** `InterruptedRemovalTest`.

**Cost.** None.
