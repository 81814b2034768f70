# A superseded child could keep a restarted gateway from becoming ready

**Found by** a model, by reading. It was shown in the simulator with altered heartbeat responses, not on real processes.

**How it showed.** A gateway learned that a child's range had ended at a further split, but not the new partition. A lossy recovery then undid both splits.
The gateway served until its next restart, and then stayed unready.

**Cause.** `DirectoryCache` required each end key of its saved directory to be the start key of another partition. The superseded child is never removed,
and its successor is never published. The controller publishes the two in separate entries, so it must be lost between them, or before the gateway's next heartbeat.

**Fix.** The directory is complete once the union of its ranges covers every key.

**Cost.** None.

**Test.** `SavedDirectoryTest`.
