# A workspace deletion waited behind puts that did not fit the disk

**Found by** an independent tester of the stores (a model). The [first fix](full-disk-blocks-deletions.md) only moved the threshold.

**Symptom.** With 1.2% of a vector node's disk free, deleting a large workspace and `compact` released nothing.

**Cause.** The feed is ordered, and the replica refused the puts before the deletion.

**Fix.** Such a replica reads on without texts, and applies only the workspace deletions. Its applied version stays, and its barrier rises, as after a copy. The
later replay drops those workspaces' earlier changes. An erasure proceeds if no skipped change replaces a stored row. On real processes the free space
rose from 6 to 43 MiB within 11 s, and the other workspaces' pages became searchable.

**Rejected.** Applying document deletions early too: the queue of the keyword index needs a workspace's changes in version order.
A later prototype passed `LowDiskTest.erasureReachesAPageDeletion*` and was dropped for the same reason: by reading, indexing an early tombstone raises
`indexedVersion` above the skipped puts, which keyword searches would then never find.

**Test.** `LowDiskTest.erasureReachesADeletionBelowHalfOfTheMinimum`.

**Cost.** The log serves that part of the feed twice. A deletion or replacement of single pages still waits behind such puts, and `compact` names the disk.

## Deleting the replica

Applying single deletions early had failed twice, and would not cover a replacement or a rewrite without space. A store replica can be recomputed, so an erasure that keeps
lacking space now deletes it while a peer serves.

| Question | Choice |
|---|---|
| Both replicas are full, and `compact` reaches them at once | Each stops serving, and then asks its peer again. Closing first, as after a disk failure, could leave both unable to catch up |
| When to copy it again | Once its former size fits. A copy that starts at once would stall, with the peer's unerased content |
| The last serving replica | It stays, and the erasure names its disk and the missing peer |

**Cost.** The shard has one copy until the disk has space or the controller moves the replica.
