# A long election turned pending writes into 504s

**Found by** a developer (a model), in `resize` on two cores: 104 writes got "it did not commit within N ms", and the logs had elections of 3 to 6 s.

**Cause.** A former leader gave up its proposals once it had known no leader for 2 s. That timeout is meant for a node that is cut off, but it also
applied to one that took part in a slow election, whose winner would have settled them. The simulator shows this. The scenario's report omits numbers, so
we do not know how many of the 104 had instead waited for the full 10 s.

**Fix.** The short timeout applies only if no peer has sent a Raft message for as long.

**Cost.** A former leader that shares a minority with another member, or that can only receive, returns its 504 after 10 s instead of about 3.

**Test.** `SlowClusterSimulationTest.writeIsSettledAfterALongElection`.
