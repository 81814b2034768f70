# A child that was created during a graceful stop had no seal

**Found by** a review of the code (a model), and then reproduced in the simulator on all 10 seeds. A first attempt passed. It failed once the
leader's incoming messages were delayed, so that the split committed during the handover.

**How it showed.** A leader applied a split while it stopped. Another member was lost before its restart, and the child elected no leader.

**Cause.** A stopping node stores such a child without opening it, and the seal listed only open replicas.

**Fix.** The seal also lists those children, if they would have started as trusted.

**Test.** `SplitDuringStopTest`.

**Cost.** None.
