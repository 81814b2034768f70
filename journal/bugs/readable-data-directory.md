# An existing data directory stayed readable by every user

**Found by** an independent tester of limits (a model).

**Symptom.** After `mkdir data` with umask 022, any local user could read the node's write-ahead log.

**Cause.** `DataDirectory` set the mode only when it created the directory.

**Fix.** Every start sets the mode to 700, which also closes the directories of earlier releases.

**Cost.** A node whose user does not own a directory that others can access no longer starts. Its error says to change the owner.

**Test.** `DirectoryPermissionsTest`.
