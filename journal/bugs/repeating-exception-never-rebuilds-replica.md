# A replica with a repeating exception was never rebuilt

**Found by** an independent tester of the stores (a model), by reading. It was reproduced in the simulator only, because no input is known that
causes such an exception.

**Symptom.** The replica reopened every 2 s without end.

**Cause.** Only file errors were counted. An exception that stored rows cause returns with those rows.

**Fix.** `RepeatedFailures` counts exceptions too. The third rebuilds the replica if a peer serves. Without one it waits 10 minutes: all replicas can
fail on one change, and deleting that page costs less than embedding the shard again. A replica is rebuilt for this reason once for each
start of its node, so a defect in the code does not call the embedder without end.

**Tests.** `RepeatedFailureTest`.

**Cost.** One copy or rebuild, which may not help.
