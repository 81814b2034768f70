# A store replica with an unreadable file was never rebuilt

**Found by** an independent tester of search (a model).

**Symptom.** Reads of one table file gave `EIO`. The replica reopened the same files 39 times, and never served again.

**Cause.** Only a checksum mismatch discarded a database. Any other error was taken to be transient.

**Fix.** The storage layer now reports a failed read as corruption. An `EIO`, `EUCLEAN` or `EBADMSG` can also come from opening,
listing or syncing a file, so the third one of a replica discards its database too. Counting every failure was rejected: all replicas
of a shard can meet a full disk, a lack of file descriptors or a defect at once, and a rebuild cures none of them.

**Cost.** Three transient errors cost a copy. Neither Java nor RocksDB exposes the error number, so the C library's English message is matched.

**Test.** `RestartFaultTest.rebuildsAReplicaWhoseFilesKeepFailing` and `keepsAReplicaWhileTheProcessLacksFileDescriptors`.
