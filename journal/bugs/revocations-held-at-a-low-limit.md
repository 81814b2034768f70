# A burst of restrictions waited although the cluster could serve it

**Found by** the author of the admission control (a model), with a tester's script: 27,000 patches of readers waited up to 24 s, and 3% got 429.

**Cause.** A write's latency depends on the rounds more than on the number of writes. Above the target of 120 ms, the flow's limit stayed at 16, because that floor kept it from measuring its base latency. Its throughput at that limit then
made it look like a flood, which is held at one request.

**Fix.** The floor is the limit's own minimum, the target is 200 ms, and no overload resets the base. Revocations count as a flood only at five times their throughput, and no longer once the lowest limit has not lowered their latency.

**Result,** on three nodes that shared six cores, with a target of 400 ms: 9,000 restrictions a second with 3 readers were all served, in 85 ms at p99. In the test's model the p99 fell from 29 s to 1 s.

**What remains.** With 500 readers each, those nodes serve about 1,200 a second at any limit, with a flat profile. A higher rate queues until the gateway's memory is full, and then gets 429, as the manual says. No admission can serve more than the capacity for good.

With the final target, beside another cluster on the same cores, the script with 500 readers still had a p99 of 24 s, and 2.3% got 429. With writes of 330 ms, an independent tester (a model) saw a burst wait for up to 11 s.

A new flow of writes now starts from its partition's base latency, with a limit in proportion. In the model, that burst's p99 fell from 4.1 s to 0.4. It does not help if the partition had no recent writes at that gateway, or becomes slow with the burst (`burstAtAnIdle*`, expected to fail).
**That tester's script still shows the bug:** its burst was taken for a flood, and waited for up to 5.0 s in one run. Its few other writes probably give the partition no base latency.
A higher first limit for all revocations would help there too, but by calculation fails `floodStartsLittleWork*`. The wait above the capacity remains (`floodOfRestrictions*`, expected to fail).

**Failed attempt.** A target of 400 ms served no more of those. It let four times as many parsed requests hold memory, so more got 429.

**Cost.** Beside such a flood, the searches of others took about 200 ms at p99 instead of 53.

**Test.** `AdmissionControlTest.burstOfRestrictions*`.
