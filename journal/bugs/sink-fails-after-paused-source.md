# A paused source worker made the sink report backward versions

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** A worker was paused and replaced, and the sink restarted. When that worker resumed, the sink restricted up to 1,326 correct pages and failed.

**Cause:** The former source task published its queue. The successors of those repeats were earlier in the partition, and only the former sink task had known them.

**Fix:** The offset's metadata has the partition's highest commit time. A stale change that follows it, and was committed over a second before it, is a repeat. A restored database has later commits.

**Test:** `SinkSimulationTest.repeatWithoutItsSuccessorIsNoBackwardVersion`.

**Cost:** The sink misses the backward versions of a restored database whose clock is behind its last published commit. A repeat within a second of the partition's last commit still fails the task, because concurrent transactions look the same.
