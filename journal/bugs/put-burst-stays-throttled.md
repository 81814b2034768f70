# With slow disks, a burst of puts stayed throttled

**Found by** an independent tester of the load (a model), on real processes whose writes took 330 ms.

**How it showed.** A workspace stepped from 0 to 800 puts a second, and 98% got 429 for 45 s. After a ramp to the same rate, none did.

**Cause.** The first limit of 16 capped the flow's throughput, against which its arrivals looked like a flood. It was then held near one request, although that lowered no latency.

**Fix.** A flood of any kind of write ends if the lowest limit has not lowered its latency, as [that of revocations](revocations-held-at-a-low-limit.md) did.

**Result.** In one run of the script, 7,103 of 35,741 puts got 429 instead of 35,125, and none in its last 5 s.

**What remains.** That test takes a few seconds and can repeat, in which puts get 429 and revocations wait (`burstOfRestrictionsOnSlowDisks*`, expected to fail). Starting from the latency of the partition's other writes was not tried.

**Test.** `AdmissionControlTest.burstOfPutsOnSlowDisks*`.
