# The controller forgot a compaction that a node had missed

**Found by** a review of the code (a model), and then reproduced in the simulator.

**How it showed.** A node was down during two compactions and 600 verifications. On its return it was not told to erase anything.

**Cause.** What a node owes is derived from the operation records, of which the last 500 are kept.

**Fix.** The last two finished compactions never expire. With one, a node that had missed both would erase only the workspace of the second.

**Test.** `MissedCompactionTest`.

**Cost.** Up to two more records.
