# Large refused pages kept the sink from reloading another workspace's changes

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** Forty workspaces at `max_chunks` had one page of 1 MB each. Another workspace had 547 of its 3,000 pages 91 s after its rate limit was removed.

**Cause:** Those pages were evicted again after each attempt, and each reload started at them and ended after a second.

**Fix:** A reload starts at the first waiting queue after the end of the previous one. One round of retries also has at most 16 MiB of records, and the next waits four times as long as the refused ones took.
With the tester's script all 3,000 pages arrived after 65 s, against 2 s without the large pages, which still take their turns and their share of the memory.

**Test:** `SinkSimulationTest.pagesThatAreEvictedAgainAndAgainDelayNoOtherReload` and `slowRefusedRetries*`.

**Cost:** After a slow refusal, the next retry of any workspace waits up to 5 s.
