# A gateway's resend could carry a bound from the parent partition

**Found by:** an independent tester (a model), by reading. A tester of the core (a model) then showed it on real processes.

**How it showed:** A put got 200, and brought a deleted page back. It needs a lost response from the parent of a log split, another from the child, and a
deletion and reopening before the third attempt.

**Cause:** The first unknown outcome froze the bound on the workspace's deletion at a version of the parent. The child assigns its
own versions, so a later deletion could be below that bound, and the write could apply twice.

**Fix:** After an unknown outcome, the bound falls to the version that the current partition has returned, and never rises.

**Test:** `PendingWriteTest`, and `ResendAcrossSplitTest` in a whole simulated cluster.

**Cost:** Such a resend to a reopened workspace can end with 504 although it was safe.
