# A voter that had just returned was fenced again

**Found by** a review of weakened tests (a model). `SkippedVoterTest.ignoresTheFenceOfAVoterThatHasRegisteredAgain` had expected node epoch 2,
and was changed to accept any epoch above 1.

**How it showed.** With the original assertion, one of 10 seeds reached epoch 3.

**Cause.** A leader counted only accepted messages as contact. A fenced voter's first messages are rejected, and it then registers. If the
controller still listed it as silent, the leader fenced the new epoch at once. That lost nothing, but cost another registration, for which
the voter needs the controller. The first guess was that the test's controller was to blame, since it lists every node as silent. But the real one
does too, until the node's next heartbeat.

**Fix.** A rejected message also delays the next fence.

**Test.** The original assertion is back, and passed 100 seeds.

**Cost.** None.
