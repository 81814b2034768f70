# A controller replica that was cut off fenced one of its peers

**Found by** an independent tester (a model), on three real nodes under load.

**How it showed.** C was cut off for 12 s, A was killed, and C was reconnected. In one of two runs, B and C had no quorum for the next 60 s, which is how long the tester waited.
No write was lost.

**Cause.** C had last heard B a moment before A, so B became silent first. C fenced it with A as the witness, although A was just as unreachable.
C could then neither revoke that fence nor observe the exit of A.

**Fix.** A new fence needs a majority that was heard after the latest silence began. A clean stop is exempt.

**Test.** `WitnessedFenceTest.isolatedVoterDoesNotFenceThePeerThatItLostFirst` failed with 8 of 10 seeds before.

**Cost.** A fence can wait for one more round trip.

**Limit.** If C still hears A 2 s after it has lost B, it needs that fence. If it then loses A too, it cannot observe the exit of A, and waits as for a silent machine.
