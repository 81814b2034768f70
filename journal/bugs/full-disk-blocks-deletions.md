# A store on a nearly full disk never reached a deletion

**Found by** an independent tester of the stores (a model), on real processes.

**Symptom.** An import took a vector node below its minimum of free space. Deleting the workspace and `compact` released nothing, and
`compact` did not name the disk. No release had this bug.

**Cause.** A replica below the minimum refuses every batch with a put, and the feed is ordered.

**Fix.** While an erasure waits for the replica, it may go down to half of the minimum. Below that, the erasure names the disk. The bound is above
the quarter that a starting replica may use, so that a restart still has space.

**Tests.** The store's `LowDiskTest`.

**Cost.** A periodic erasure can use that space even if no deletion is pending.

Puts that do not fit that space either needed [a second fix](deletion-waits-behind-puts.md).
