# `verify` left document IDs in the controller's files

**Found by** an independent tester of operations (a model).

**Symptom.** After a workspace's deletion and two compactions, some of its document IDs were in `raft/state/0`.

**Cause.** A verification stored the whole key of the next document as its cursor, and a failed one kept it. Its detail could quote
a key in hexadecimal from an error message. No pass erased the controller's database.

**Fix.** A stored cursor ends with the hash of the ID, and a stored detail has no document key. The same is applied to rows when
they are loaded and to log entries when they are applied, for those of earlier releases. Each pass erases the controller's database.

**Cost.** Each pass rewrites that small database. After a leader change, a verification can count a document twice if its ID has
the same 64-bit hash as the cursor's.

**Test.** `VerificationRecordTest`.
