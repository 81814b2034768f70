# Files of the log that no erasure covered

**Found by** a developer (a model), while listing every file that can hold user data. It was not shown on real processes.

**Symptom.** By the code, `compact` succeeded although a node that was restarted without the `log` role, after its replicas had
moved, still had its write-ahead log or a damaged database. Nor did it wait for a child's first state in `raft/split`.

**Cause.** Such a node looked only at `raft/state`, and `raft/split` is newer than the list of retained databases.

**Fix.** A database in any of the three directories keeps a pass incomplete. Once none is left, a node without the role deletes its
write-ahead log. It has no other cost.

**Test.** `UnusedReplicaFilesTest`.
