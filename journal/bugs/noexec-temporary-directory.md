# A temporary directory mounted noexec ended a node without a remedy

**Found by** an independent tester (a model).

**Symptom.** The node exited with 70 and "failed to map segment".

**Cause.** RocksDB, Zstandard and Netty extract their native libraries to `java.io.tmpdir`, and the first failure was not handled.

**Fix.** The node exits with 1, and names the directory and the option that selects another one. It does not choose one itself: the data
directory is as likely to be `noexec`.

**Test.** `RestrictedHostTest.nodeNamesTheRemedyForATemporaryDirectoryWithoutExecution`, in a mount namespace of its own.
