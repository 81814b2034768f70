# A node without its WAL counted as intact

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** A killed node lost `raft/wal` and `raft/wal-manifest`, and kept its replica records and databases. `recover --lost-node` and `--trust-disks` then counted it
towards a majority, lost acknowledged writes and reported no loss. A single node served its last checkpoint at its next start, and issued versions again.

**Cause.** A WAL without a manifest and without segments looked like a new one. The replica then restored its log from the checkpoint in its database, before anything had noted that the log was empty.

**Fix.** A replica record is written only after the manifest, so a record without a manifest is damage, whichever segments remain. Only segments of the formats 1 and 2, which had no manifest, are exempt.
Before it writes a new manifest, the node stores for each log that its end is unknown, so further restarts change nothing. Such a replica is no part of an intact majority and founds no group.
The group continues by itself only if every quorum has a voter that is intact, or that the restart rule may skip. A state whose log is gone can now be forced, where it used to be replaced by an empty partition.

The mark is a lost position of term 0, in the existing file and report. Cluster version 4 orders it before every real position and ignores it. A first idea, the highest possible position,
would have made one such node wait beside a fenced one, although an empty disk continues there.

**Tests.** `MissingWalTest` and `LostNodeRecoveryTest.needsConsentIfAMemberHasLostItsWalAndManifest`.

**Cost.** A single node that has lost only its manifest, or its WAL after a clean stop, now waits for `recover --accept-data-loss`, although it has lost nothing.
