# A forced recovery committed a deposed leader's entries

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** A leader was cut off while it logged writes, and its successor acknowledged other writes under the same versions. After a recovery from the former leader, `If-Match` passed on
other content, the stores kept the lost writes, and search returned a page after its acknowledged delete. With an uncommitted split instead, a stale child replaced one that had never lost its majority.

**Cause.** The recovery committed the survivor's whole log before the command that skips versions. The recorded gap therefore began above versions that a later leader had assigned.

**Fix.** [The history forks at the last entry that is known to be committed](../recovery-fork.md). Later writes are repeated under new versions, and later splits fail their compare-and-set.

**Tests.** `UncommittedEntriesRecoveryTest`, `LogServiceTest.forcedRecoveryRepeatsAWrite*` and `ForcedRecoverySimulationTest`, which fails at four of its six seeds without the fix.

**Cost.** Each entry's WAL record has the commit index, which takes 4 to 8 bytes. The survivor's last writes can get new versions although they were acknowledged, and the stores that had applied them are then rebuilt.
