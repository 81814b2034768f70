# A resent administration request undid a later one

**Found by** an independent tester of the clients (a model).

**How it showed.** A gateway was paused. `reembed` timed out there, succeeded at another gateway, and was then cancelled. The first gateway resumed, and started the reembedding again. An old `max_chunks` returned in the same way. Every command had exited with 0.

**Cause.** The clients treated both requests as idempotent. They are, but only until the next change.

**Fix.** All three clients report `outcome_unknown` for them, as for any write without a condition. The paused gateway can still execute the attempt, but the operator now knows of it.

**Test.** `WorthwiseClientTest.doesNotResendAnAdministrationRequestThatCouldUndoALaterOne`.

**Cost.** These two commands fail instead of using another gateway if the first one is silent.
