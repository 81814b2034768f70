# `cluster stop` missed the processes of a renamed directory

**Found by** an independent tester of the commands (a model).

**How it showed.** After the directory of a running cluster was renamed, `cluster stop` reported success and every process kept running.

**Cause.** A process was identified by a hash of the directory's path in its command line.

**Fix.** A process with the saved PID and the node's name also counts if its working directory is this directory, or has been deleted, as by a move
to another file system. `cluster start` refuses while such a process runs, since that uses paths which no longer exist. An ID in `launcher.json` was
rejected: stopping a copy of the directory would then stop the original.

The first fix stopped them gracefully, and on real processes they then wrote files under the former path. They are now killed, which their logs survive.

**Test.** `RunningClusterChangeTest.stopsTheProcessesOfARenamedDirectoryButNotOfACopy`.

**Cost.** None.
