# After a rewind of all disks, the backup mixed two histories

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Every data directory was restored from a copy, and new writes passed the backup's version before a new full copy had ended. `backup flush` and `backup verify` succeeded.
A restore had the discarded writes and a deleted page, and lacked acknowledged writes.

**Cause.** The timeline is the same after a rewind, and a chain was refused only while its version was above the partition's.

**Fix.** A chain records the version and log time of its last change, and is continued if the log still has that entry. If a later change has replaced the entry, the log cannot prove its history.
The chain is then continued only if the process has run since its export, or had all its versions at its start, because a rewind restarts every process.

The first fix had only the first of these conditions. A new tester (a model) showed that an ordinary restart during typing then stopped a partition's increments for a whole full copy, which loses more in a disaster than the bug did.

A counter in the controller would also be exact, but needs a write for each restore point and a new format of its rows. Looking only for a later log time below the chain's version misses a rewind whose writes all went to one page.

**Test.** `RewoundClusterBackupTest`.

**What remains.** A rewind goes unnoticed if every write with a reused version is replaced again, and the partition's leader restarts a second time before the new full copy has ended. The counter in the controller would close that.

The two fields of a chain are ignored and dropped by 0.2.0, whose chains are continued as before.
