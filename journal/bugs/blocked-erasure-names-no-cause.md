# An erasure that waited for disk space named no cause before its deadline

**Found by** a model that compared the manual with that of the previous release.

**Symptom.** A periodic erasure without space logged its cause only after half of `erasure.max_delay`, which is 6 h past the deadline by default.

**Why it must wait.** Table files and segments are immutable and have checksums, so removing content needs a second copy of the live part first.

| Option | Why not |
|---|---|
| Rewrite anyway, as `e4d6857` did | [The disk fills](background-work-fills-the-disk.md), the node halts, and nothing is erased either. That release did not keep the deadline in this case |
| Overwrite in place | A crash leaves a damaged file, on all replicas at about the same time |
| Delete the replica and copy it again | The peer's files hold the same content. A log replica would leave acknowledged writes on too few disks |

**Fix.** From 10 minutes into a blocked pass, the node logs the replica and the cause every 10 minutes. By default that starts about 6 h before the deadline.

**Test.** None asserts the log line. `LowDiskTest` and `NodeEraserTest` assert the reason that it quotes.

**Cost.** None.
