# The drain of the only gateway succeeded

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** `drain` said that the node could be stopped, and `status` said "Healthy". After the stop, no node served a request, `status` included.

**Cause.** The check for remaining nodes counted only the roles that hold replicas.

**Fix.** A drain must leave one gateway that is neither lost nor draining.

**Test.** `DrainedNodeTest.drainOfTheLastGatewayIsRefused`.

**Cost.** None. A drained gateway still serves until it is stopped, so that its clients can move.
