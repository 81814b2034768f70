# `recover --lost-node` took half of the voters for all committed entries

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** One of two voters crashed while a third node was a learner. The leader promoted that node, and the two acknowledged 21
writes. The leader was then lost while the new node was down. The command continued from the crashed voter with exit code 0, and lost all 21.

**Cause.** Half of the voters are in every quorum of their own membership, but not of the next one. The other half can promote a learner, or
remove a voter, and commit without them. The restart rule knew this, and the recovery did not.

**Fix.** Without `--accept-data-loss`, a group needs a majority. One of two voters is still enough if every learner is intact too, since the
controller never removes one of two.

**Test.** `GroupSummaryTest`.

**Cost.** Two of four voters now need `--accept-data-loss`.
