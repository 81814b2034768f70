# After a rewind of all disks, the backup mixed two histories

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Every data directory was restored from a copy, and new writes passed the backup's version before a new full copy had ended. `backup flush` and `backup verify` succeeded.
A restore had the discarded writes and a deleted page, and lacked acknowledged writes.

**Cause.** The timeline is the same after a rewind, and a chain was refused only while its version was above the partition's.

**Fix.** Each leadership has an ID, which its commands carry. The partition's position lists the last 16 that have assigned versions, with the version before each.
A chain records the ID that assigned its version, and is continued only if the list gives the same one. After a rewind, a later leadership has assigned that version.

**What failed before.**

| Attempt | Why it was removed |
|---|---|
| The chain records the version and log time of its last change | A later change replaces that entry, so an ordinary restart during typing stopped the increments for a whole full copy. A new tester (a model) showed that |
| The same, but a process that has run since the export continues anyway | A rewind went unnoticed if its writes were replaced and the nodes restarted again |

The Raft term cannot serve as the ID, because a rewound group reaches the same terms again.

**Test.** `RewoundClusterBackupTest`, whose case with one document and a second restart was expected to fail. On three real nodes, that case restored the discarded pages before the fix, and none after it.

**Cost.** 6 bytes for an entry, and up to about 150 in each write batch. A chain that has missed 16 leaderships with writes gets a new full copy.
It needs cluster version 5: until `upgrade finalize`, a rewind goes unnoticed as it does in 0.2.0. The chains of vectors are continued, so a restore can embed the chunks of the reused versions again. A new tester (a model) showed that with 300 chunks. No fix was tried, and `restoreAfterARewindEmbedsNothing` is expected to fail.
